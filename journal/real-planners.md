# A fleet of real planners: what to redo, and what to write

## Problem

Thirty OR-Tools planners on five nodes took 4.5 to 7.5 s to come back under release 0.2.0, and 6 s after a node's loss. The aims were 2.5 and 2 s, and a quarter of the bytes written and kept.
The lab had no such load, so `workloads/planners.toml` came first.

A routing search holds Python's lock, so a heartbeat in Python would have timed the interpreter and not Perdure. The heartbeat is therefore one foreign call. The costs of solutions are inputs of its steps, which lets the checker judge a replay of the search.

## Where a resume goes

One node with six planners, on eight cores of a busy machine, one run each:

| | Restored, s | Back, s |
|---|--:|--:|
| Every library read whole | 0.95 | 2.15 |
| Those of 32 MiB or more paged in on demand, among other changes | 0.37 | 1.49 |
| The rest read by all the restoring threads | 0.36 | 1.32 |

A heap of 100 MiB is no bottleneck, since most of it is cold. What remains is the search since the last checkpoint.

**Reading libraries side by side** seemed to gain nothing there. A profile showed the threads stacked on one core. On an idle machine, six sleeping planners were restored in 120 to 143 ms, against 175 to 199 with one reader, in nine restarts each.

**The period of early checkpoints** is checked every 250 ms. A small solver's came to 0.75 s, and the bound of 1.25 s fell just past a tick, and so meant 1.5 s. Both are now 1 s.
A longer one would write less, but a node's loss would then take about 2 s.

## Thirty planners

[The record](runs/early-benchmarks.md#solvers) has the figures. The first of three seeds, 3469, gave no verdict: its host made the cores wait 128 s, and both runs were still watching calls when a limit of 85 s ended them.
By the lab's log all thirty were running 2.4 s after the restart, and 1.7 s after the cut. One of the runs on one node never settled either, and one only after 6 s. The cause of those slow calls was not found.

## Bytes: both aims are missed

`COUNT=6 tools/benchmark/checkpoints.py routing`, one run each:

| | 0.2.0 | Now |
|---|--:|--:|
| Each writes, MB/s | 9.49 | 2.76 |
| The site keeps, MB | 1,093 | 841 |

I expected 2.3 MB/s of the longer period, from the 2.88 that two planners wrote before it. But each new day's model is about 2.4 MB, whatever the period. Most of what is kept is one copy of the libraries on each node.

| Option | Measured on a native run's changes in one second | Verdict |
|---|---|---|
| Zstandard at level 3; at 6 | 0.91; 0.83 of the bytes | Not built. Each output of a parallel process would wait for it |
| One window for a whole blob | 0.96 | Not built |
| Lines of 64 bytes | 0.82 | Not built: [four times the hashes](patches.md) |
| Compress the libraries | | Not built. A blob's ID must always name the same bytes, so they would need new IDs, and two nodes' compressors may differ |

## Fresh models at `d35ce0ca`

The lab ran the scale `six` with seed 8102 and disks in memory, once for each scenario. The checker passed both, though no case of P11 arose.
The time to resume was 1.15 s in `site-restart`, and 0.57 s in `rack-loss`.

`SEED=8101 tools/benchmark/programs.py 3 solvers` ran at a load of 25 to 270 on 32 cores. Ratios as low as 0.78 show the noise, so **these show neither a pass nor a miss**.

| Search | Median over native |
|---|--:|
| Routing with loads; with time windows | 1.07; 1.32 |
| CP-SAT, a job shop; a tour | 1.45; 1.12 |
| The same with four workers and `--parallel` | 0.83; 1.16 |
| HiGHS; `glpsol`; `cbc` | 0.78; 0.96; 1.07 |

**`xz` misses its aim of 1.1.** These are three rounds in turn on fresh words, at a load of 40 to 48:

| | Wall time, s | CPU time, s |
|---|--:|--:|
| Natively | 8.5; 8.2; 9.1 | 8.5; 8.2; 9.1 |
| On a mount | 11.1; 10.5; 9.8 | 10.3; 9.9; 9.2 |
| In its private `/tmp` | 10.2; 9.9; 10.4 | 9.5; 9.3; 9.7 |

So the mount is not the main cause. In each second it had one checkpoint, 9,400 page faults, 140 context switches and under two moves between CPUs.
The host's kernel had only 3% of its samples. Why its own code runs slower is [still not known](compute-speed.md).

**SQLite misses its aim of 8.** In one run of `files.py` on a busy disk, a commit took 41.8 ms against 2.05 natively, and in WAL mode 3.56 against 0.36. Writing 1 GiB by 8 KiB took 9.6 s.
Beside a computing thread and a changing heap of 200 MiB, the median of 124 transfers was 4 ms.

The bytes of checkpoints and the 4 GiB matrix were not measured again: `checkpoints.py routing` printed nothing in 40 minutes, and the matrix was to follow it.
