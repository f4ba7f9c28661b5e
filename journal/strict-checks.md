# Making the checks strict again

**Problem.** A review of release 0.4.0 found checks that had grown softer, or that never ran.

## Scripts of issues

CI ran only the quick regression scripts. The 135 long ones take 2,400 s and 630 s of CPU time in all, and the longest 91 s. So they add about four minutes with eleven workers, and need no ordering beyond going first.

They ran three times, eight at once, at a load average of 44 to 95. One run of the 405 failed. `timely-renewal-behind-unsent-replies` could not set itself up, since its slow link made the coordinator shed the holder's shard, as its log showed.
That is right of the product. The script's site now stays in the time after a start, in which a node bears more, and its verdict is the same.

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

[The outside check's changes](runs/check.md#mending-the-check) are with its runs.
