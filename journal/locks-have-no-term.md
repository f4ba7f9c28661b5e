# A file lock has no term, and its loss ends the process

## The problem

A lock was a lease of 30 s, and restarting the full site took 54. So an ordinary outage could take a lock from a living process.
That process then got `EIO` and ran on, and the runtime guessed which of its threads and children worked under the lock. Four scripts showed the guess failing both ways:
a holder still printed, a polling helper's change landed, an unrelated thread got `EIO`, and a logging thread was refused for good. The outside check met the third with seed 26751.
A polling helper and an unrelated thread make the same system calls, so no rule about threads can get both right.

## What frees a lock

| Option | Verdict |
|---|---|
| A longer default term | It only moves the limit. A pause has no bound. |
| Stop the term during an outage | A server cannot tell an outage from a pause, and the guess about threads stays. |
| **Only an unlock or the process's end, as on Linux** | Chosen. [The first design](file-locks.md) turned it down because a parked process blocks others. `ps --stuck` now names that holder, and waiting costs only time. |

`--lock-term` stays for those who prefer progress. Old specs stored 30 s when the option was absent, so that value counts as none unless a new flag says that it was chosen.
On the wire, no term is a term of 100 years, which leaves the arithmetic of leases, custody and farewells as it was.

## What a loss does

| Option | Verdict |
|---|---|
| `EIO` for the threads that work under the lock | The guess that failed. |
| `EIO` for every call until the process exits | Programs catch errors and loop, and none expects one from its output. |
| Park it | It could never be resumed, and would keep its other locks. |
| **Kill all its processes, with a reason** | Chosen. It keeps its leftovers, and `--restart` applies. |

The kernel finds a loss in the checks that it already made, and at a release. An idle holder makes none, so the node's renewal logs an event too.

Output needed a fence of its own. Asking the server at each write would have stopped every holder's output, and its health checks, whenever that server was down.
So output relies on the node's latest renewal, and asks only after a resume, after a restart of the server, or when a term runs low. The costs are that a holder's output cannot be buffered in the stub,
and that after a resume it waits for the lock's server. Neither was timed.

## Unbroken custody is no gap

A false alarm now ends a process, so it must be rarer. Every start used to compare read sets, even if the custodian had held the locks throughout. It now skips a holder whose locks were all handed over.
That is sound only if a lock in custody has no unchecked gap behind it. A start could take a lock again, hand it over, and crash before its check. So it hands such a lock over only afterwards.
The model loses an update without that rule (`check_before_custody`).

## The host can still read half-done work in a gap

`host-reads-half-done-work-after-a-down` stops a server while its holder is between two writes, and the host takes the lock.

| Option | Verdict |
|---|---|
| `down` refuses while a lock is held | A daemon holds its lock for life, so such a site could never be stopped. At a shutdown the refusal is followed by `SIGKILL` anyway. |
| `down` waits for the holders | The same, with a delay. The script's holder waits for a file that comes only after the next start. |
| The custodian outlives `down` | It keeps the host out, as it does after a crash. But `down` is the documented way to free a disk for unmounting, and it would leave a process that pins the disk. On a personal site the user's own `sqlite3` or `flock` would hang on a stopped site. |
| It outlives `down` only for holders that have changed something | The best of these, since a reader leaves nothing half done. It has the same costs for each open transaction, and needs a further command to let go. It was not built. |
| Undo the holder's changes at `down` | They are confirmed writes, and may be on other servers. |

No option helps after a reboot. Linux keeps no lock across one, and the host's programs may start before the server. So users must order the host's programs after the server in any case, and that also covers `down`.
Linux's NFS server frees its clients' locks to local programs in the same way when it stops. The guarantees state this as an assumption, and the script stays as an expected failure.

## A change that is in flight as the lock passes to the host

On one host, the server that makes a change [borrows the lock](lending-locks.md). No descriptor crosses machines, so a change on another machine, or bytes on a TCP connection, can land just after a gap has begun.
On Linux too, a request that has been sent outlives its sender's `flock` when that machine reboots. With no term, only a reboot, `down` or a killed custodian begins a gap. This is an assumption as well.

## Second reader

The argument about half-done work holds for a reboot. Only a change on disk outlasts one, such as taking the lock file's permissions away. That gives the host's programs an error in place of a wait, does not stop root, and alters the user's files.
It does not show that `down` has no fix. A custodian that outlives `down` for holders that have changed something would pass the script, at the costs in the table. So that half is a trade-off, and the row stays a known issue.

That trade-off was [built later](bugs/host-reads-half-done-work.md#after-a-down), so only a reboot is left.

Testing found four faults in the change: [a sound holder was ended](bugs/repeated-unlock-ends-a-holder.md), [a gap went unchecked](bugs/missing-disk-hides-a-gap.md), [a refused holder printed](bugs/refused-holder-prints.md),
and [a killed holder's lock waited without limit](bugs/killed-holders-lock-waits.md). The changed scripts and fault tests ask at least as much as before, with one exception: the outside check no longer has the host take the locks of its traced workers, only those of the workers that may be ended.

Four older cases asked for what this decision removes. Each passed once it was adapted:

| Case | It now asks |
|---|---|
| A reader of SQLite is not told that its database is malformed | The reader is ended with no output, and the database is sound. |
| A forked child does not keep a lost WAL lock | The process is ended, and a new one can use the database and the mount. |
| A holder does not act on what the host changed after a crash | The same, after a crash and a `down`, since the custodian now keeps the host out. |
| A holder that has lost its lock does not commit through the proxy | With no term the rival waits, and the two take different numbers. |

`test_commits_under_locks.py` gave a term beside `--connect`, which is now refused. It now asks that a paused or ended holder keeps its lock until its commit has an outcome.
One protection has gone with the proxy's barrier: a `COMMIT` that waits in PostgreSQL for a deferred check can land after the host has taken its lock in a gap. That was seen with a `down`, and belongs to the row of changes that are in flight.

Two late changes to tests were read by somebody else, and not run:

- **`test_commits_under_locks.py`** is as strict for `SIGKILL`. For a pause and `SIGTERM` it asks for the new rule, but tries the lock only once, just after the fault, and then lets the commit through.
  A product that freed the lock a few seconds later, or that still applied a term of 30 s, would pass those two. No case there is left in which a living holder loses its lock during a commit, as by a rebind.
- **The outside check's `await_work`** only adds demands, as do its four new spoiled records. It asks for one more report under each lock, from any worker, once the faults are over.
  So it misses one worker that waits for ever while the others go on, and a stuck lock that a later fault happens to free.
