# What the second set of fixes after 0.3.0 costs

`site-restart` at `box`, on 32 cores with the disks in memory. 3a73840a and bc2ac51e ran in turn, with the seeds 17739, 5917 and 16825.
Each commit's own checker passed all its runs, with no false timeout. These are medians of three.

| | 3a73840a | bc2ac51e |
|---|--:|--:|
| All restored, s | 1.49 | 1.43 |
| All back, s | 1.79 | 1.73 |
| Time to resume, s (range) | 1.8 to 19.9 | 1.7 to 2.6 |
| CPU for each call, µs | 1,221 | 1,203 |
| A call's p50, ms | 9.3 | 9.0 |
| A call's p99, ms | 41 | 32 |
| A node's writes, MB/s | 44.6 | 45.7 |

The ranges overlap in every row, so this shows neither a cost nor a gain. Added syncs would not show in memory.

The load has no proxy, file lock or pinned server, so these costs were not timed:

- A process with a shared mapping on a pinned server makes a round trip for each input.
- A send on a socket makes one while a file lock is held.
- Each prompt to the proxy logs a reading of the clock.
- After a large deletion, a replicated server's calls wait for a `VACUUM` of up to 64 MiB.
