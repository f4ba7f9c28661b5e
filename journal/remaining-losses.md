# The losses and wrong answers that remain

**The problem.** The known issues still list lost data and wrong answers. Each should stay only if no fix is possible, or if a real attempt has failed.
Every entry was checked against the journal before release 0.4.0. Four had only an argument on paper, and were fixed:
[the host's lock after a `down`](bugs/host-reads-half-done-work.md#after-a-down), [leftovers that a command dropped](packing-after-a-kill.md#past-the-room),
[a rebind beside a busy old server](bugs/rebind-gives-up-late-writes.md#an-old-server-that-still-serves) and [another user's note of a disk](bugs/site-disk-not-mounted.md). This page sorts the rest.

## No fix is possible

In each of these, two histories leave the same evidence and need opposite answers, or two promises exclude each other.

| Known issue | The argument |
|---|---|
| Two replicas are rolled back together | [What is in reach equals a sound site with a node away](old-disks.md#when-no-peer-saw-them-later) |
| A one-node site is rolled back with its machine's only disk | [It equals a power cut](witness-of-a-lone-node.md#what-stays-open). With a second disk, the last 0.1 s before a power cut are a matter of cost: every commit would wait for two disks in turn |
| An incomplete copy lacks a file that was added after a crash | [It equals a whole copy](errors-in-doubt.md#a-copy-that-lacks-a-file) |
| A snapshot's top and its last changed file are both touched before the start | [It equals the host's own change to the current disk](bugs/touched-snapshot-was-served.md) |
| A rebind drops what a dead server wrote behind a partition | [It equals any rebind to a backup](bugs/rebind-gives-up-late-writes.md#an-old-server-that-is-idle), whose purpose is to go on without the later writes |
| etcd sees a later mount, where its user may make no user namespace | [Only a mount namespace or a detached mount can hide one](bugs/disk-mounted-under-running-parts.md), and both need that right. Landlock's rules cover whatever is mounted below a folder |
| A server's disk is rolled back across an accepted loss | [Only the lost disks knew of its last writes](bugs/rebind-gives-up-late-writes.md#a-copy-after-an-accepted-loss) |
| Abandoned replicas answer a command | [They cannot hear that they were given up](bugs/given-up-replicas-run-again.md). All that the command can reach equals a sound site with one node and the name service off, which must answer |
| An unattended restart drops the oldest leftovers | [Restarts are unbounded, and disks are not](packing-after-a-kill.md#past-the-room) |
| Old formats | [Rot equals a tear](bugs/rot-in-an-old-last-frame.md), [a lost write equals an edit](bugs/old-write-is-set-aside-after-a-touch.md), and [a lone table has nothing to be compared with](bugs/foreign-names.md) |
| An image of a site's disk, or a copy from 0.3.1 | [It equals the original after a move](bugs/copy-of-a-site.md) |
| A new site on a mount point with no note in sight | [It equals a first `up`](bugs/site-disk-not-mounted.md). To ignore a stranger's note for a folder that holds files is a choice |
| The host takes a lock after a reboot, and a write lands as it does | [Linux keeps no lock through a reboot, and no descriptor crosses machines](locks-have-no-term.md#the-host-can-still-read-half-done-work-in-a-gap). Under systemd, [logins and cron now wait](bugs/logins-came-before-the-locks.md) |
| Two equal changes at a power cut | [Both leave the same disk](time-of-death.md#what-cannot-be-decided). For a kill of both processes, io_uring would do, and was timed at 40 µs for each append against 0.6 |
| A message is overtaken after a timeout | [Four designs were modelled and two were built, and none can keep all four properties](order-after-a-given-up-take.md) |
| A crash counts a wait with no timer as an outage | [Fixed for `--clock paused`. For the default clock, every idle shard would write every 2 s. That was not built](bugs/crash-counted-idle-time-as-an-outage.md) |

## An attempt was built, and failed

The three trials below were one build, of a few lines each, and none was kept. They ran on a machine with a load average of over 300, so only their counts mean much.

### A small mapping mixes two versions

A private mapping of up to 1 MiB is one `read` on the server, which the host's writes can overlap. The trial sent every mapping of a mounted file down [the checked path](bugs/copied-mapping-mixes-versions.md) of large ones,
by dropping the test of its size in `map_as_it_is`. A program mapped a file of 512 KiB again and again for 6 s, under both builds side by side, once for each row.

| The host | As it is | With the check |
|---|---|---|
| Moves a flag between the file's ends every 0.5 ms | 970 sound, 11 mixed | None mixed, but all 38 gave `EAGAIN` |
| Overwrites the file's last 8 bytes every 20 ms. Only the first page is mapped | 8,704 sound | 26 sound, and 4 gave `EAGAIN` |
| Does nothing. Only the first page is mapped | 8,766 | 3,202 |

So the mix goes, but a program that maps the header of a busy file begins to fail, though its bytes never change and it works on Linux and under 0.3.1. Every library on a mount would also load at over twice the cost.
Linux's own private mapping shows such a mix too. `small-mapping-mixes-two-versions` shows the fault. A check on the server that compares only the mapped bytes would make a mix rarer at less cost, but not impossible, and was not built.
For growing files and tmpfs, [nothing shows the write](errors-in-doubt.md#stores-through-the-hosts-mapping).

### A handle reaches a look-alike after a crash and a move

A file with no hash is accepted in a copy if no folder above it has changed since the server's last commit. Each commit [checks up to 32 paths](bugs/moved-handle-reached-a-look-alike.md), but a swap since a path's last check passes.
The trial recorded with each commit when the last whole check of the open files' paths had begun, and went by that time. No swap can pass that rule.

A program appended to one log and made a file beside it every 20 ms. Its server was killed, copied with `cp -a` and started. The handle worked in 3 of 3 runs as it is, and gave `ESTALE` in 3 of 3 with the trial.
The server's own change to a folder hides any swap before it, so every busy folder looks swapped. That breaks **handles** in an ordinary move, to guard against a file with the same size, time and ends.
A hash of all blocks that is kept up to date would be exact. It [would make each write read what it replaces](errors-in-doubt.md#a-look-alike-in-a-copy), and was not built.

### A resumed holder's output waits for its lock's server

This is no loss, but it is narrower than the **progress** of 0.3.1, under which a server that was down never delayed a holder's output. That release let a holder print after it had lost its lock.
The trial let a holder with no term print after a resume, until a renewal or a refusal said otherwise. The holder then printed after its lock was gone:
`test_a_resumed_holder_prints_nothing_while_the_server_that_took_its_lock_is_down_again` fails with the trial, and passes without it.

The old promise cannot be had beside the new one. Let the server start and stop again while its holder is away. In one history that start finds a change by the host and takes the lock, and in the other it does not.
Only the server's disk knows which, and it is down. The holder must print in the second history for the old promise, and must not in the first for the new one. With a term, a rival's taking the lock makes the same pair.
Waiting costs only time, so **progress** gives way.

The wait could be rarer. A checkpoint could record the incarnation of the server that last confirmed each lock, and a holder could print if there has been no start since. That was not built, and would not change the promise's words.

## Refusals that would stop ordinary use

Where two histories leave the same evidence, refusing both would end the loss. Five such refusals were built after release 0.4.0, behind switches in one build, and each was run once beside its control. None was kept.

| Known issue | The refusal | An ordinary use | As it is | With the refusal |
|---|---|---|---|---|
| A copy lacks a file that was added after a crash | No copy of a crashed server's folder starts without the operator's word | A storage server is killed, and its folder is moved with `cp -a` | It serves | `up` fails |
| A handle reaches a look-alike | `ESTALE` for each file over 8 KiB with no hash, in such a copy | A program appends to a log through the same move | It runs on | It exits on `ESTALE` |
| Two replicas are rolled back together | A restarted replica waits for all other members | A site of four racks restarts with one away | 32 of 32 shards are owned | None is, after 15 s |
| A new site on a bare mount point | No site is made while `/var/tmp` is a mount point | The first `up`, with a private `/var/tmp` | It starts | It fails |
| A copy of a site from 0.3.1 | No proxy or root starts without a recorded origin | A proxy starts in place without that record, as after an upgrade | It serves | `up` fails |

The operator's word in the first and last rows would prove nothing, since those who have a bad copy believe that it is good. A narrower form of the third, which waits only if a reachable member is behind,
would miss `old-machines-with-no-witness-lose-a-journal`, where all three have the same log.

## A fix may exist, and has not been built

| Known issue | What is known |
|---|---|
| A corrupt index or row header in PostgreSQL is served | [Four guards were tried in SQL](bugs/flipped-bit-in-an-external-database.md#an-attempt-at-indexes-and-row-headers), and each missed one of the two. A second copy of each key and balance, or refusing a database without `data_checksums`, would work. Neither was built |
| Two runs of 0.3.0 had unexplained reports | The trace of [the run at 300 nodes](runs/separate-hosts-0.3.0.md) was not kept, so its cause cannot now be shown. [A fault of the checker](bugs/unfinished-replay-taken-for-loss.md) was fixed afterwards, and P1, P4 and P11 held when that seed was run again. [`dark-rack`](runs/replicated-lab.md) passed when it was repeated. No defect is known that could be fixed, and none has been ruled out |
