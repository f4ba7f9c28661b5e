# Making the checks strict again

**Problem.** A review of release 0.4.0 found checks that had grown softer, or that never ran.

## Scripts of issues

CI ran only the quick regression scripts. The 135 long ones take 2,400 s and 630 s of CPU time in all, and the longest 91 s. So they add about four minutes with eleven workers, and need no ordering beyond going first.

They ran four times, five to eight at once, at a load average of 44 to 110. Two of about 550 runs failed, both in their set-up.

- `timely-renewal-behind-unsent-replies` could not set itself up, since its slow link made the coordinator shed the holder's shard, as its log showed.
  That is right of the product. The script's site now stays in the time after a start, in which a node bears more, and its verdict is the same.
- `signalled-waiter-never-gets-its-lock` first ran its workers on Linux, which promises no order and once starved one. It now runs them only under Perdure, with the same verdict, and still fails on 0.4.0.

Three more rounds, of 152 scripts by then, all passed. In a later one the shedding also spoiled the set-up of `large-calls-over-a-slow-link-never-end`. It has the same setting now, and so does the one other script that gives up after such a move.

`repair-fills-a-disk` once failed its set-up at a load of 140, since the new node took no replicas for balance. A node without spare CPU time takes none, though the logs do not show that this was why.
The script now demands the replicas after the repair. Its limit is the same, and it still fails on 0.4.0.

A known issue whose set-up failed had counted as the expected failure. So had an uncaught exception, since Python also exits with 1 then. A script must now exit with 1 and print its verdict.

## What a failure keeps

CI keeps only the output, so the report of a failed test has its sites' `status`, `ps`, events and logs. Scripts removed their sites as they ended, and now copy those first.

## Slow syncs

On [a disk in memory](tests-apart.md), a crash hardly ever fell between a write and its sync.

| Option | Verdict |
|---|---|
| The scripts' FUSE drive under the loop device, with a delay for each flush | Chosen. It delays only flushes, is the worker's own, and needs no new program |
| The machine's disk | Rejected before: workers wait for each other, and its speed is unknown |
| `dm-delay`, or a cgroup's limit | This kernel has no device mapper, and a cgroup does not limit flushes |
| A preloaded library that sleeps in `fsync` | Not built. It misses writes that are submitted with AIO |

With 1 ms, all 252 tests of the 17 chosen files passed. But one wait of a SQLite test then used half of its 120 s, so the delay is 0.5 ms.

## The lab's excuses

`ENOSPC` from a replicated server was excused if any node was full and any two racks were away during the call, or if its primary's disk was full. The same test excused any timeout.
Now a recorded member must be full at the moment when the shard may lack a quorum. The primary's disk excuses no error, since the shard then moves.
While the server answers others, a timeout is excused only for a write, or for a call behind one on its handle.

It still excuses `ENOSPC` with one member full and another away, though [writes now wait two minutes for that one](bugs/one-full-disk-failed-writes.md). That rule rests on the absent member's last known room, and no run has yet shown that a new owner knows it.

## Planted defects

Each was run once.

| Defects | Commit | Caught |
|---|---|---|
| 13 for the lab, each with replicated and with pinned servers | Just before `c659c74d`, with the stricter checker | All 26 runs broke a listed property. The 12 runs with no defect passed |
| 47 for the unit tests and simulators: 15 of `copies`, 4 of `fleet`, 8 of `hosting`, 16 of `joined_sim`, 1 of `process` and 3 of `store` | `298c8190` | All but `joined_sim/killed-at-its-point` |

That one needs a worker to be asked to leave while its payment waits for the ledger. The test's six seeds no longer met that, though the ninth did.
`Fleets.RolloutsOutwaitTheLedger` has only such episodes. It caught the defect with 8 of 12 seeds, two of them among the three that it runs, and passed all 12 without it.

## Still skipped

The five cases of `test_a_program_that_is_large_causes_no_failover` need an idle machine. To judge them on a busy one, the node would have to measure the CPU time of each turn of its loop, which is a new system call on its hottest path. That was not tried.
The two runs of real planners need OR-Tools, which is no Debian package.

[The outside check's changes](runs/check.md#mending-the-check) are with its runs.
