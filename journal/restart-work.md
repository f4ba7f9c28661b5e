# A restart with less to do

## Problem

A restart at `box` took 2.8 to 3.0 s with every core busy, so only the total CPU counts. A machine there has 1.6 cores, and 1.5 s allows it 2,400 core-ms.

## Method

The lab ran 5 machines, 665 processes and 34 replicated servers on 8 cores, which is the ratio of `box`, with disks in memory. `perf` sampled those cores.
The host's other 24 were overloaded with other work, which delayed the loop devices. So trust the CPU more than the times. **None of this was run at `box`.**
*Back* is conditions 1 and 2 of the time to resume. Each row adds to the one before, and lists every restart but the four under "What failed".

| Change | Back, s | Core-ms a machine, idle included | What else shows it |
|---|---|--:|---|
| None (aaafab97) | 2.54, 2.70 | 4,149 | 16 to 19 live steps of each process before the last is back |
| Replays first; standbys later; the log read in place | 2.27, 2.20 | 3,558 | 7 to 8 live steps |
| [A budget of redo](redo-budget.md) | 1.79, 1.66 | not sampled | 1.3 bursts redone, from 2.4 |
| No checkpoint before a server starts; a restore's last commands off the loop. This build also has the server host and cheaper checkpoints | 1.74, 1.94 | 2,912 | The first process reaches all its servers at 0.7 s, from 1.1 |
| The barrier also waits for restores; names outrank programs (231b155c) | 1.63, 1.72 | 2,660 | 6 to 9 live steps, from 11 |

One whole run of the last build passed the checker, and was back in 1.58 s. It never settled: its p99 was 32 ms before the cut.

## Each change

Most were not timed alone. These gains are read from the threads that each touches.

| Change | Gain | Cost |
|---|---|---|
| A life waits at its log's end while others replay | Programs 222 core-ms, the loop 256, servers 119 | The first process is back up to 1 s later |
| Standby copies open after the rush | The appliers' 124 core-ms | About 170 core-ms more in the next two seconds |
| The write-ahead log is read in place, and entries that will be trimmed are not copied | 117 to 101 core-ms in the first 0.2 s, which is near the noise. We had expected 45 less | |
| A copy is lent with its SQLite log as it is | 101 to 65 core-ms. Each 1 KiB page of that checkpoint had waited for a cold read, 926 times a machine | The server does it later |
| A restore flushes its last `mprotect`s | The loop had waited about 210 times for a stub. Its stand-in threads fell from 202 core-ms to 85, with less to replay too | |
| A names replica has a loop's priority | Simulated, 300 nodes: all servers are admitted by 0.58 s, from 1.25. Back did not move | |

## When to wait

A node does not know how many cores it really has, since nodes may share a host. But each replay knows how long it was kept off them, so that sets the wait, up to 2 s.
A machine with idle cores then holds nobody back for long, and nor does one that waits for its disk.

## What failed

- The barrier first opened when fewer than two lives were replaying. With less to redo, restores became the slower stage, the replays ran out now and then, and half the processes went live early.
- Four restarts of the first budget took 4.04, over 8, 2.29 and 3.26 s. Checkpoints were late before each run's first cut. We infer that the host's disks had stalled. In the last,
  owners were 200 ms late, and their successors rehearsed 299 processes beside their own. A node with a crowd of resumes now rehearses nothing.
- We took the cold reads for edits of objects, and then for SQLite's log. A trace of ext4's writes showed the main file.

## Simulated

The simulator now has server hosts and trunks, Linux's weights, the real barrier, and the budget's period. Each figure is one run, on an overloaded host, whose CPU time it charges.

| 300 nodes | Back, s | Most dials of a node |
|---|--:|--:|
| Before | 2.55 | 1,405 |
| With those | 1.81 | 394 |
| And the last row's two changes | 1.80 | 394 |

A run at 1,000 nodes had given no result after 13 minutes of CPU and 17 GiB, and was stopped.

## What is left, in core-ms

| Stage | Now | Floor | Idea, not tried |
|---|--:|---|---|
| Programs | 816 | about 450 of redone bursts | Kept starts in a replay would save a quarter of its stops |
| Restores | 514 | 160 to fill pages, 50 of LZ4 | Buffers that are used again: about 45 go to their page faults. Spawning without a copy of the node's descriptors: 30 |
| The loop | 409 | | 110 is its start, during which a third of the cores idle. Working sets could be read then |
| Idle | 271 | 0 | That start, and the commits after the barrier |
| Servers, their copies and `up` | about 250 | | |

Each node still gets the whole table of names from two replicas, and every server's beacon from each neighbour.

## The tail, the start and the aftermath

A later profile of the same five machines showed one process that was restored 0.6 s before it caught up. Its replay began last, and then ran among neighbours that had gone live.

| Change | What shows it | Cost |
|---|---|---|
| The longest replay is restored first (`restore_queue.h`) | From the last restore to back: 0.39 s to 0.25 | The last restore is later |
| The blobs' index and the next file of the log are read while the log is decoded | About 30 core-ms left the loop's thread. The first restore came no sooner | Two threads during the start |
| Standby copies wait 1 s after the crowd, not 0.5 | Their 75 core-ms no longer fall in the 0.5 s after back | A failover in that time opens its copy first |
| The redo budget's checkpoints begin once every first one is due | Not measured. By arithmetic the peak, 6 s after a resume, falls from 2.3 times the steady bytes to 1.7 | A second crash within 9 s redoes more |

These are one run of each build with one seed, on 8 otherwise idle cores of a busy host. The checker passed both.

| | Before (`d056e9a7`) | After |
|---|--:|--:|
| Restored; caught up; back, s | 1.14; 1.44; 1.53 | 1.26; 1.42; 1.51 |
| Resumed, s | 32.5 | 1.51 |
| Bursts that a process redid | 1.15 | 1.30 |
| p99 before the cut, ms | 43 | 33 |
| Added KiB a process | 752 | 730 |

**So no gain in the whole is shown,** and the runs differed too much before the cut to credit the settling. None of this was run at `box`, and no change was timed alone.

The cores are full from 0.3 s to 1.2 s. Redone bursts take about 400 core-ms, and their steps about 250. Restores take about 550, of which only 127 fill pages and 62 decompress.
The rest is spread thinly: no other part has over 45. By arithmetic, a redo period of 2 s would save 260 more. We left it, since steady p99 has little room under 50 ms.

## Memory

A node's memory followed its count of threads: 83 MB with 67, and 138 MB with 155, in one run on crowded cores. The loop gets a further thread whenever a job overstays.
Each kept 276 KiB of stack, and its own spare call records and buffers. A thread that has been idle for 0.5 s now gives those up (`base/thread_cache.h`), and a worker wakes the thread that slept last.

That was not measured again on crowded cores. On idle ones, with about 53 threads, it took a node only from 69 MB to 66. **The target of 600 KiB a process is still missed.**
We had guessed at the allocator's slack, but about 50 of those MB are allocated. One heap profile had 11 MB of log entries, 7 of checkpoints on their way, 6 for standby copies and about 5 of calls' requests and replies.
Of the copies' share, 3 MB are buffers that `log_vfs.cc` keeps between commits.
