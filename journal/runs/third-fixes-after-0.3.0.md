# What the third set of fixes after 0.3.0 costs

`site-restart` at `box`, on 32 cores with the disks in memory. d1cebd23 and 85bee8f0 ran in turn, with the seeds 21501, 21502 and 21503.
Each commit's own checker passed all its runs, with no false timeout. These are medians of three, with their ranges.

| | d1cebd23 | 85bee8f0 |
|---|--:|--:|
| All restored, s | 1.62 (1.50 to 1.76) | 1.52 (1.47 to 1.70) |
| All back, s | 2.09 (1.98 to 2.34) | 1.91 (1.79 to 2.12) |
| Time to resume, s (each run) | never; never; never | 11.6; never; 24.2 |
| CPU for each call, µs | 1,225 (1,205 to 1,319) | 1,300 (1,284 to 1,312) |
| The nodes' share of it, µs | 1,026 (1,008 to 1,100) | 1,097 (1,085 to 1,106) |
| A call's p50, ms | 15.5 (9.0 to 20.7) | 12.3 (12.1 to 17.4) |
| A call's p99, ms | 64 (33 to 92) | 45 (44 to 63) |
| A node's writes, MB/s | 43.9 (40.4 to 45.3) | 59.8 (58.3 to 59.9) |
| Waiting for the host's CPUs, s (each run) | 60; 82; 48 | 15; 83; 26 |

**A node writes 36% more**, and the ranges are far apart. They overlap in the other rows that have them.
CPU for each call is 6% higher at the median, which may be a cost: seed by seed, it changed by +7.9%, -0.5% and +4.8%.
The suspects are 430af622 (a thread writes the log) and 06e9aa17 (stronger hashes). Neither was timed alone, so the cause is not known.

"Never" means that latency had not settled when the run ended. The time to resume was then at least 68, 40 and 58 s for d1cebd23,
and 59 s for 85bee8f0. The host was busy, and only the two runs that waited least for it settled. So the lower times show no gain.

Added syncs and writes would cost more on real disks than in memory.
