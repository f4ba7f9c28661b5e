# Using a reading of the host's clock again

## Problem

CP-SAT with four workers under `--parallel` took 2.2 to 2.5 times its native time on one model, though only 17% of its samples were in clock reads. It also did half as much work again.
That fits a search that ends when one worker has done its share, and a worker that makes nearly all the reads. Each was [a system call of the host](counter-patches.md), of 0.45 µs in all.

## Options

| Option | Verdict |
|---|---|
| Turn the trap off, and run `rdtsc` in the stub | Not built. Every unpatched `rdtsc` would then show the host's counter |
| Skip the host for a predicted count of reads | Alone it is wrong: a program that stops reading would miss all of its pause |
| The same, and check the host's coarse clock through its vDSO | Not built. The stub would have to keep those pages, and find a symbol in them |
| The node writes the time into the mailbox | Not built. It costs the node a wake-up each time, and stops if the node stalls |
| **Skip by count, until a timer of CPU time fires or the thread goes to the node** | Chosen. It costs one signal for each tick of the host, and only while reads are frequent |

A thread that is taken off its CPU may see old time for a few more reads. That is as if it had been taken off a little later.
Threads that run side by side share the latest reading, or else one could see an earlier time than another had.

## Each change by itself

These are from eight cores of a machine whose other cores were busy. The last column has three pairs of runs.

| | One `rdtsc`, ns. Natively 13 | CP-SAT's tour, over native |
|---|--:|--:|
| Before | 480, from an earlier run | 2.52, 2.45, 2.19 |
| The cache | 51 | 1.39, 1.32, 1.35 |
| Its check inlined, and no division | 49 | 1.27, 1.28, 1.49 |
| No `std::optional`, which GCC stored as a byte and loaded as a word | 40 | 1.29, 1.27, 1.26 |

I suspected checkpoints of the rest. With none, the times were the same. [The record](runs/early-benchmarks.md#solvers) has fresh models on a machine of their own.

**Cost.** Right after thousands of quick reads, a short computation may seem to take no time, up to one tick. Each process has one more timer.
