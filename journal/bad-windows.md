# Why some restarts do not settle

## Problem

At `5577fd47`, restarts at `box` were back in 1.9 s, but [settled late or never](runs/box-0.3.0.md). `85bd63b6` had done better, so we suspected the commits between.

## No regression shows

`85bd63b6` and `a597b208` ran in turn, on a virtual machine of 32 cores that ran nothing else, with disks in memory. The restart was shortened to 20 s of load and 3 s without power,
and `perf` sampled throughout. The commit "Show what the machine does in a restart's bad windows" has the script. The checker passed every run.

| Commit, in the order run | Seed | Restored, s | Back | Resumed | p50; p99 before the cut, ms | The cores' wait for their host, s |
|---|--:|--:|--:|--:|--:|--:|
| `85bd63b6` | 5751 | 1.57 | 2.06 | never | 21; 128 | 99 |
| `a597b208` | 6731 | 1.46 | 1.89 | 2.51 | 12; 38 | 11 |
| `85bd63b6` | 6467 | 1.39 | 1.79 | 1.79 | 8.8; 27 | 3.1 |
| `a597b208` | 10000 | 1.38 | 1.71 | 1.71 | 7.9; 23 | 1.5 |
| `85bd63b6` | 18003 | 1.44 | 2.07 | never | 14; 45 | 21 |
| `a597b208` | 19820 | 1.36 | 1.76 | 1.76 | 10; 30 | 1.9 |

**Latency follows the last column, not the commit.** In eight of the ten worst windows of the two unsettled runs, the host withheld 3 to 8 cores more than in their good ones.
The site has too little slack to ride that out.

The first run on a new machine has usually been the worst. Its disks take over 50 GB of memory that the host may have yet to supply. So the first turn ended by touching the memory, which its 99 s include. That guess was not tested alone.

One burst is our own. Standby copies open about 0.5 s after the site is back, and take 1.5 to 2.5 cores more. That was the worst window in each run of `a597b208`, with a p99 of 51, 25 and 31 ms.

## Where the cores go

| Seed 10000 | Steady, cores | Until back, core-seconds |
|---|--:|--:|
| Main threads of nodes, server hosts and other parts | 10.1 | 15.3 |
| Programs, whose planned computing is 5.3 cores | 7.7 | 15.1 |
| Checkpoints and blobs; restores | 2.6 | 9.1 |
| Servers' copies | 0.8 | 1.7 |
| Linux's workers, the lab and the rest, by difference | 3.7 | 7.3 |
| Idle | 7.1 | 6.2 |

Being back in 1.5 s takes 7 to 13 core-seconds fewer.

## Tried, and not taken

The commit "Try classes of programs and ways of restoring inside one run of the lab" ran three times, on another such machine. Each run had five phases of 0.8 s for each way, and was stopped before its check.
Each cell has the median phase of each run. The host was busy during the first.

| Way | p50, ms | p99, ms |
|---|---|---|
| As it is | 15.4; 10.4; 10.3 | 42; 27; 27 |
| Programs in `SCHED_IDLE` | 13.1; 7.2; 8.9 | 40; 20; 25 |
| That, and one that has blocked wakes on any core | 14.5; 8.6; 8.5 | 43; 25; 25 |
| The threads that build checkpoints and blobs at nice 0 | 17.8; 11.9; 11.0 | 55; 32; 29 |
| That and `SCHED_IDLE` | 15.8; 7.4; 7.2 | 52; 20; 20 |
| All three | 11.3; 8.1; 8.0 | 37; 24; 22 |

`SCHED_IDLE` puts one or two idle cores to use, and helps [as it did before](call-path.md), but little on a busy host. It would need a guard against starving a program, which was not built.

Each run also had six restarts, 13 s apart, each after 1 s without power. These times run from the first restore.

| Way | To the last restore, s | Until half have caught up | Until all have |
|---|---|---|---|
| As it is, with `perf` sampling | 1.21; 1.02; 1.11 | 1.36; 1.32; 1.26 | 2.31; 1.99; 2.31 |
| Programs in `SCHED_IDLE` | 1.23; 1.01; 0.89 | 1.41; 1.11; 1.31 | 2.38; 2.21; 2.64 |
| That, always waking on any core | 1.04; 0.85; 1.08 | 1.28; 1.33; 1.20 | 2.19; 2.49; 1.92 |
| Restores at nice -10 | 1.08; 0.97; 0.99 | 1.31; 1.16; 1.21 | 2.29; 2.23; 1.99 |
| Three threads for restores, not eight | 1.10; 1.34; 1.13 | 1.32; 1.12; 1.15 | 2.52; 1.71; 1.85 |
| The replays' barrier waits 1 s longer | 1.59; 1.05; 1.13 | 1.48; 1.20; 1.18 | 2.53; 2.28; 2.09 |

None gains clearly in the last column.

## Open

In those restarts, the last process caught up about 1 s after the last restore, against 0.3 s in the first table's runs. By the script's own count, all were back only 2.4 to 4.0 s after the first restore.
We do not know whether that comes from the short outage, the repeated cuts or the script.
