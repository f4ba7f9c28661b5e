# Who goes first: calls, small checkpoints, large ones

**Problem.** On hosts that were 87% busy, processes went over two intervals without a checkpoint, thousands of times in a run. A program that computed was saved every 0.5 s,
whatever that cost and whatever interval it had been given. And nothing said where a late checkpoint was waiting.

The figures are single runs on a machine that other work kept full. None is from separate hosts.

## CPU

A node's loop runs at nice -15. The threads that copy and compress had nice 0, so each weighed as much as one of a hundred programs, and small checkpoints shared them with large ones.

| Option | Verdict |
|---|---|
| Raise those threads | A 2 GiB checkpoint would then outrank every program. Not built |
| **One more thread, at the loop's priority, for checkpoints of up to 2 MiB** | Chosen. No job of its takes more than a few milliseconds |

We could not hold a shared machine at 90%. Two labs of 532 processes each ran side by side on the same cores, one before the change and one after.

| Cores for both | Broken bounds on a checkpoint's age | Its p99, s | Calls' p50, s | False timeouts |
|---|--:|--:|--:|--:|
| Seven, which is a little too few | 0; 0 | 6.3; 6.0 | 1.3; 0.9 | 0; 0 |
| Four | 2,967; 3 | 21.0; 7.8 | 10; 23 | 0; 0 |

Both runs on four cores failed the checker, for calls that took over 30 s: 390 before and 8,211 after. That is the price: on a machine with far too little CPU, checkpoints no longer give theirs to calls.
A node that may not raise its priority gains only the separate queue. Forty computing programs beside a hundred idle ones on two cores starved nothing, before or after.

## Early checkpoints

The period that makes cost plus redo least goes with the root of the cost (Young's rule). So it grows from 0.45 s at 192 KiB to 1.25 s, which write faults could already stretch it to.
Past that, early checkpoints may store 8 MiB for each second of the program's CPU time. A share that follows CPU time needs no count of neighbours, since cores bound the sum.
By itself this took an OR-Tools planner from 3.9 to 3.3 MB/s, and from 0.5 s of redo at most to about 0.8.

One budget for the whole node was dropped on paper: a large process would use it up, and lengthen its neighbours' redo.

## Packets

Blobs have links of their own, but shared the interface's queue. They are now marked AF11, which Linux puts in its lowest band. In a network namespace whose loopback had 100 Mbit/s and `pfifo_fast`,
a journal's synced append beside a process that stored about 2 MB/s took:

| | p50, ms | p90 | p99 |
|---|--:|--:|--:|
| 0.2.0 | 11.8 | 43.6 | 72.1 |
| Marked | 0.7 | 1.0 | 2.6 |

A queue with no classes ignores the mark. Pacing by delay, as LEDBAT does, would cover that. It was not built, since a host that stalls looks like a full queue, and that would starve checkpoints again.

## One scheduler

`store::Scheduler` now makes every choice of when a blob gets room, is sent or is written, and reports what waits. Those were spread over the blob store, its service, the node's store and two small classes.
**Its rules are the old ones:** each was tuned on a slow disk, and we had no quiet machine on which to show that one rule could replace them. `CheckpointQueue` and `Admission` stay apart, since they act before there is any blob.
