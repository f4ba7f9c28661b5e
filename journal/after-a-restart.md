# Less to do until all are back

## Problem

In [a restart of 0.4.0 at full size](runs/where-the-time-goes-0.4.0.md), checkpoints were written at their full rate again after 5 s, while the slowest machines, which had to store them, still restored.
On the last machine nine processes in ten were released by 3.8 s. The rest then replayed among live neighbours, until 8.7 s.

## Changes

| Change | What shows it | Cost |
|---|---|---|
| A resumed process's first checkpoint waits while its node is in a *rush*: from a crowd of resumes until their first calls are answered. So do tidying and cold pages | At full size a host had written 116 MB after 4.9 s, when 90% of the machines were back. In the steady state it writes 330 MB in that time | The first checkpoint may come 7 s after the resume, where it was 6. A second crash in that time redoes more |
| A replay that outlasts the barrier goes ahead of live processes, on the loop and on the cores (`process/life/precedence.h`) | Not shown by itself. Our one pair of runs was spoilt by other work on its cores | Four system calls for each such replay |
| Holders of leases are restored first. One waits at the barrier for other holders until a third of its term, and not for only an eighth | Unit tests only. Where all hold leases, as in the lab, the eighth had cut the barrier to 1.5 s | A holder may go live later, by up to a fifth of its term |

Together with that day's other changes, these gained nothing on 15 calm hosts: four restarts were ready in 2.15 to 2.67 s before, and in 2.34 to 2.65 s after. Such a site is back before its first checkpoint anyway.

### What ends the wait

| Option | Verdict |
|---|---|
| A fixed delay | A small site would wait for nothing, and a slow one not long enough |
| Each node tells its shards' leaders that it is still restoring | Not built. It needs a message, and misses the hosts of servers |
| A node that restores leaves pushed blobs unread | Not built. Its logs would lag, and it could not stand in for a lost rack |
| **The node's own first calls** | Chosen. A node's processes call nearly every machine, so their last answer comes when the slowest is back |

The wait ends after two fifths of an interval at the latest. It was three, which [left too little slack](bugs/stalled-owner-delayed-checkpoints.md). Each process then keeps to a random point of a whole interval, so there is no wave, and the last has 3 s in which to be stored within two intervals.
In one run of five machines and 200 processes, a rack that was lost 1.6 s after the launch was back in 1.2 s, and the checker passed.
The scrub was left alone. It reads about a blob a second.

## Why `box` was back later than under 0.3.1

Since 0.4.0 the [redo budget](redo-budget.md#only-what-is-spare) spends only cores that are under 35% busy, and those of `box` are 70% busy. We ran `site-restart` in turn on a machine with 32 cores that did nothing else, with seeds 120500 to 120502 and disks in memory.
The last column is `9a45308f` with `RedoBudget::level_at` giving its greatest level, which is the rule of 0.3.1. The checker passed all nine runs.

| | 0.4.0 | `9a45308f` | And a checkpoint every 3 s |
|---|--:|--:|--:|
| Back, s | 2.17; 1.86; 2.21 | 1.88; 1.87; 1.88 | 1.80; 1.75; 1.62 |
| Time to resume, s | 2.94; 2.04; 2.94 | 1.96; 2.02; 1.88 | 2.52; 1.75; 1.62 |
| Programs' share of the cores until back, % | | 34; 33; 34 | 27; 25; 27 |
| p50, ms | 12.6; 8.3; 10.1 | 5.3; 5.9; 5.2 | 8.8; 8.4; 4.8 |
| p99, ms | 42; 24; 77 | 16; 18; 15 | 26; 32; 12 |
| CPU for a call, µs | 1,132; 1,077; 1,091 | 1,080; 1,104; 1,110 | 1,130; 1,075; 1,167 |
| A node writes, MB/s | 32.2; 31.7; 32.3 | 33.0; 32.4; 32.8 | 35.9; 35.4; 36.2 |
| A node sends, MB/s | 16.7; 16.5; 16.8 | 16.6; 16.6; 16.6 | 18.6; 18.5; 18.6 |
| The cores' wait for their host in the turn, s | 40; 28; 48 | 48; 201; 20 | the same turns |

**So the budget is worth 0.08 to 0.26 s, which is the difference from 0.3.1.** It costs a tenth more writes and an eighth more traffic at all times, and still misses the mark of 1.6 s. We left it off on busy cores.

## What stands in the way of 1.6 s

At `box` the shards have leaders after 0.45 s, the last process is restored after 1.55 s, and the last is ready 0.3 s later. The cores are under a tenth idle. So only less work helps, and `perf` found no large item but the redo.
These are core-ms for a machine of 133 processes until it was back, from one restart of four machines on four cores at `a199cf79`.

| | Core-ms | Of which |
|---|--:|---|
| Programs, until the barrier opens | 745 | 620 in their own code, nearly all of it redone bursts |
| Programs, after that | 180 | |
| Restores | 375 | 92 fill pages, 71 decompress, 25 read, 19 check, and about 40 spawn |
| The loop | 365 | About 110 for its start, 100 for replays, and 150 for the first calls. No function of ours has over 4 |
| Servers, their copies, `up` and names | 150 | |
| The rest | 265 | etcd 75, the lab 25, idle 40 |

**No restart was made cheaper in CPU time.** These were dropped on paper, each for a gain of 2 to 3%:

- Seeing the end of a burst at once, and not 0.24 s later, would save about 50 core-ms. It helps only programs whose timer divides the interval.
- Stubs that are started while the log is read would move about 90 into a time when cores idle, and save none.
- A further checkpoint on the leader's disk alone would write about 2.5 MB/s, where one on all four writes 3.1.
- Releasing processes in waves would let the first be ready before the live load is whole. But their first calls would share fewer packets, and on a host that its live load fills, the last wave would never start.

A host read 445 to 525 MB on 15 hosts, rising with the processes' age, and 666 MB at full size. Its two nodes' working sets are 200.
In one restart of four machines, a node's threads read 164 MB for restores, dead pages included, 30 for the log and 27 for its own servers, which explains the first figures. Standbys read 58 more once it was back, and cold pages under 2 a second. **We did not find what the full site reads beyond those.**
