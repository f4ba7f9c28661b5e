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
