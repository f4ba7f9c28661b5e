# Seven limits that became assumptions

Each of these was listed as a known issue, with an argument that it has no fix. A second reader tried to refute each argument. All five scripts were run again: each shows its fault, and passes with `CONTROL=1`.

"No fix" was too strong for most of them. Some change would make the script pass, but it would break a promise or a program that works on Linux.
So they are now [assumptions](../docs/guarantees.md#what-is-assumed). None loses data that Perdure has confirmed. The scripts stay in `tests/known_issues`, so that a change in behaviour is noticed.

## A program mixes two versions of its modules

`resume-mixes-two-versions-of-code` imports one module before both are replaced, and the other afterwards. The outage plays no part: a program on Linux that imports as late gets the same mix.

| Attempt | Why it fails |
|---|---|
| Serve the old module | It was never opened, so no copy exists. To copy every folder on the search path at the start is `--bundle`, which the user can choose. On a mount, other programs' changes must show |
| Park the process, or fail the import | The script would pass. But an update of the standard library would stop every Python job, against **progress** |
| Park it only if the changed code is outside the system's folders (on paper) | The list of loaded files is the whole image's, so a shell loop that starts a fresh interpreter for each job would be parked after any update. And a Python module is judged by its time alone, which `pip` sets anew on each machine, so a failover would park jobs whose code is the same |
| The same for code on mounts alone, which has one time on every machine (built) | It parked the process at its next opening of code, once a resume had found a change. The script passed. But a shell loop that ran `python3 job.py` afresh after an update was parked too, where it now runs the new version |

The argument stands. The resume names the changed files, which Linux does not.

## A table in code is patched

In `unnamed-table-in-code-is-patched`, a stripped program keeps a table among its instructions, and the table decodes as a run of instructions that ends in `cpuid`.
Whether a program will run those bytes or read them is undecidable.

| Attempt | Why it fails |
|---|---|
| Leave doubtful bytes alone | These are not doubtful, since they equal real code. An unpatched `cpuid` gives another answer in a replay |
| Single-step through such pages | It is exact, but [a hot function of the C library shares a page with a `cpuid`](lesser-hosts.md#cpuid) |
| Use hardware breakpoints | There are four for each thread |
| Make the page execute-only, and emulate each read | It needs protection keys, which many CPUs lack, and each constant on that page would cost a trap. It was not built |

The argument stands for any rule that looks at the file. But the old assumption, that a program does not copy or checksum its code, did not cover a table. It has been widened.

## An ended sender's last bytes are dropped

In `power-cut-drops-an-ended-senders-bytes`, the peer gets 1,152 of 12,000 bytes, and the sender has ended with 0. The same program outside Perdure gave the same two numbers.

| Attempt | Why it fails |
|---|---|
| Wait at the exit until the peer has acknowledged every byte | A peer that reads only after the sender's end, as in the script, would hang it. An exit already waits 2 s |
| Give status 74 after those 2 s | Every sender with a slow peer would fail, though its bytes arrive |
| Send the bytes again | The connection is gone, and **sockets** promises at most once |

The argument stands. Even an acknowledgement comes from the peer's kernel, and says nothing of its program. Only the peer's answer confirms the bytes.

## Another program uses up a transfer's key

In `another-program-uses-up-a-key`, the second sender is refused, and is told which entry has the key and what that moved. No money moves.
The attempt to refute this was to keep keys for each source account. [That was built once](bugs/rights-that-stay-wide.md), and paid an invoice twice that was sent from two accounts.
**payments** promises one transfer for each key, whoever sends it, so the argument stands. A program must not take `EEXIST` to mean that its own transfer was made.

## A program reads an old saved journal

In `program-reads-an-old-saved-journal`, the file holds only the bytes that a program wrote. The site has no record of where commands saved such files, and an archive may be compressed or encrypted.
The only other evidence is the file's mode, and [a rule on that](bugs/rights-that-stay-wide.md) hid users' own files. The argument stands. Saving the journal again marks it.

A narrower rule was proposed later: to hide an owner-only file unless it is bundled or named on the command line. It was not built, because it would hide nothing that matters. On other sites a program reaches such a file only through a bundle, as in the script,
or a mount, where programs keep owner-only files of their own. On a personal site the rule would hide `~/.ssh`, `~/.netrc` and `~/.pgpass`, which no command line names.

## A crashed stub's registers

This takes [a fault in the stub itself](bugs/core-dump-of-a-stub.md), of which none is known, a node that is not root, and a collector that ignores the stub's limit on core files.
An undumpable stub would close the gap, but such a node could then not read the program's memory. A node could refuse to start on such a machine, which protects nothing from the collector's administrator, who can read that memory anyway.
The argument stands. It was checked by reading only, since a test would change a setting of the whole machine.
It was [later refuted](bugs/core-dump-of-a-stub.md) for users who may make a user namespace.

## "See compatibility"

The argument was that each difference from Linux is a stated limit or an explicit error. The attempt was to find a row of [that page](../docs/compatibility.md#what-differs-from-linux) that gives no error.
There are five: priorities and affinities have no effect, a clock can lag, code can be patched, a mapping is a snapshot, and `mlock` keeps no page out of a checkpoint.
The page states each of them, so the row named no further fault. But nothing in the guarantees said that a program must not depend on them, and now an assumption does.
