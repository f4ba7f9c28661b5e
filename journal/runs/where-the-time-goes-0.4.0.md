# Where the time goes in a restart of release 0.4.0

**This is an outside measurement.** It was made for the project's review of the release, with an instrumented build of `82a8fbac` whose stamps were on for 2.5 s. The figures are the reviewer's, and were not measured again for this record.

The run was one `site-restart` of `workloads/fenwick.toml` at `site`, seed 70110: 40,000 processes on 300 nodes, two to each of 150 virtual hosts of four cores, with real power cuts.
**The checker failed it,** with 150 breaks of P3. Of 33 million calls none was lost, repeated or timed out, and 216 found their lease ended.
Before the cut a call took 54 ms at the median and 1.9 s at p99, and cost 833 µs of CPU. The median host was 21% idle, which makes these hosts one of the better sets.

## The time, and its limit

| | Seconds |
|---|--:|
| The limit | about 0.9 |
| Until every handle had answered | 16.8 |
| The lab's "back", which counts each later planned move of over 1 s as time down | 82 |

The limit is an estimate, for work that is spread perfectly. Restoring one node's processes and servers needs 1,100 core-ms, so a host needs 2.2 core-s, and about 0.15 more for the packets of its first calls.
The mean host got 3.56 cores, which gives 0.66 s. The launch and the last two commits add about 0.2 s that overlaps with nothing. Disks do not bind: a host reads about 0.2 GB, and the median disk gave 2.6 GB/s.

## Phases

| Seconds from the launch | Half of the machines | 90% | The last | The tail, from 90% to the last | Half of the processes | 99% of them |
|---|--:|--:|--:|--:|--:|--:|
| Shards have leaders | 0.7 | 1.2 | 1.9 | 0.6 | | |
| Servers run | 0.9 | 1.6 | 4.0 | 2.5 | | |
| Processes are restored | 2.0 | 2.9 | 4.6 | 1.7 | 1.0 | 3.3 |
| They have replayed, and are released | 2.6 | 4.0 | 9.1 | 5.0 | 2.2 | 4.8 |
| They are ready | 2.9 | 5.4 | 12.5 | 7.0 | 2.7 | 6.5 |
| All their handles have answered | 4.6 | 9.4 | 16.8 | 7.3 | 3.2 | 9.0 |

## What the machines did

These come from `perf` and `/proc/stat` on every host. About 2% is unaccounted for.

| % of the mean host's cores | First 2.9 s | First 9.4 s, until 90% had finished |
|---|--:|--:|
| Computing in nodes | 26 | 19 |
| Computing in programs | 21 | 21 |
| Computing in servers | 5 | 5 |
| Other computing | 4 | 3 |
| Sending and receiving, the tunnel included | 14 | 18 |
| The kernel's disk code | 5 | 6 |
| Stolen by other tenants | 11 | 11 |
| Idle, waiting for the disk | 2 | 3 |
| Idle otherwise | 11 | 13 |
| MB read; written; sent | 581; 57; 26 | 784; 538; 261 |

The machines were busy, and the tail was long as well. Even a full host shows 3 to 10% idle time. The live load fills most of a host from 2 s on, and checkpoints are back at their full rate by 5 s.

## Why the last were last

| Cause | Evidence |
|---|---|
| More work | 331 hand-overs before the cut had left 17 nodes empty and 57 with over 160 processes, up to 201, where the even share is 133. The restart kept that layout. Of the last 29 machines, 11 had over 160 |
| A slower machine | Over 20% of their time was stolen from 12 of the last 29, and from 3 of the first 141. Before the cut none of the last 16 had lost over 7%, so the past did not predict it |
| Waiting for the node's loop | The last machine had released 90% of its processes by 3.8 s and the rest by 8.7 s. They were ready by 7.7 and 12.5 s. On the fullest nodes a turn took 20 to 45 ms, and jobs got 1 ms of it (`quick_time` in `io/strand.cc`). So about 300 jobs ran each second where 2,000 were due, after waits of 0.3 to 0.4 s |
| Waiting for one server | 777 of the 793 processes with a late handle waited for `storage-0`, whose node also ran eight shards of processes and shed none for a minute |
| Moves | Within the 82 s, 362 shards changed hands and 5,147 processes moved, some twice within seconds. The median pause was 0.17 s, 600 were over 1 s, and the longest was 11 s |

The signals for shedding misled. Two nodes that lost under 10% of their time took six shards from others and never shed, while their calls waited for seconds and their leases ended.
The logs also show 121 false silences and 62 calls for spares, although the cut was the only fault.

## A single write

Times are in ms, from the node's taking the call to its answer. The column for `thirty` is from 15 hosts, and the others are from 25 s after the restart above.

| | `thirty`, typical | `site`, typical | `site`, slowest 1% |
|---|--:|--:|--:|
| The caller's commit | 19 | 34 | 213 |
| Credit, and the loop's turn | 0.5 | 2 | 71 |
| To the server and back | 4 | 9 | 85 |
| In the server's queue | 0.2 | 1 | 79 |
| The server's commit | 19 | 35 | 170 |
| **The whole write** | **43** | **81** | **619** |
| Within one commit: the wait for its slot | 6.1 | 7.6 | 13 |
| To the follower and back, with both loops' waits | 5.7 | 10.4 | 61 |
| The wait until the sync is submitted | 2.3 | 5.1 | 25 |
| The disk's write, until the loop sees its end | 2.0 | 3.4 | 21 |
| Three more waits for a turn | 0.9 | 2.7 | 13 |

A write's limit is about 7 ms, from a round trip of 2 ms and a sync of 0.3 ms on idle hosts. What the earlier records call unexplained latency is these waits: a commit passes through a loop about eight times, and waits for the turn's end each time.
No commit waited for a blob. The lab's own p99 was then 3.4 s, since it also counts the program's wait for the loop.

The slots are no lever. In one window of 4 s each at `thirty`, the median write took 43 and 36 ms as released, 56 ms with no slots, and 39 ms with slots of 4 ms and every follower asked.

## What follows for the design

Machines were busy, so each needs less to do until all are back. The tail is longer than the body, so the slow ones' work must be spread or moved, and a move must be cheap. The loop's jobs need a share of each turn.
In the reviewer's trial of that share, over 16 restarts of 4,500 processes on 15 hosts (seed 70120, which broke P3, P9 and P10), the last process was ready after 6.7 to 8.3 s, against 12.6 to 14.1 s as released.
Those figures leave out the first six restarts, in which one or two robbed hosts fell far behind under every variant. Changing only the order of jobs gained nothing. The share was not tried alone, and its cost to followers was not measured.
