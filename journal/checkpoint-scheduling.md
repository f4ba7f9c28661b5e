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

## One slow host

**Problem.** With one host at half speed, 30 nodes broke P3 about 2,000 times, also on sound nodes. We reproduced it with 532 processes on four nodes, one of them slowed for 45 s.
The coordinators were stopped, as a full site has nowhere to shed to. With them running, the slow node was empty in 15 s and nothing was late.
The nodes' own metrics said what each checkpoint waited for. There were three causes, and the number of gates was none of them.

1. **A put waited up to 3 s for a slow fourth replica,** and forgave it as soon as it had stored one push. The window held what was finished in 750 ms, plus 1 MiB. So puts that take about 2 s each got 0.8 MiB/s, of the 4 that a node needs, in all its shards.
2. **On a node short of CPU time, a checkpoint waited 1 to 1.6 s for its process's strand,** behind all the calls.
3. **A slow disk gave its own node's checkpoints a quarter of its time for blobs.** The rest went to other nodes' blobs, though those could do without it.

| Option | Verdict |
|---|---|
| One weighted queue in place of the six gates | Not built. It would order what waits within a node, and two of the causes lie between nodes |
| End every put at its quorum | Not built. [On disks that are all slow](overload.md), two replicas then lack different blobs, and calls wait for both |
| **A put that is due leaves one replica behind, and always the same one** | Chosen. A put with time to spare still waits for all |
| **Widen the window of puts by the root of their lateness** | Chosen. It replaces a weight that began to rise only at 6 s, and that the node had to report to its store. That let its span fall to 500 ms, so that a later owner soon gets 0.89 of an earlier one's share of a slow disk, and not 0.68 |
| Widen the window of turns in the same way | Built and dropped. On a slow disk it let 52 checkpoints be copied where 9 are allowed |
| **Run a checkpoint's strand first; write an overdue own blob first** | Chosen |

Each cell has the oldest checkpoint on the slow node, and then on the three others, in one run that was sampled every 5 s. Only the last came after the shorter span.

| One machine has | Before, s | After, s |
|---|--:|--:|
| A quarter of its CPU time | 9.3; 5.2 | 5.3; 5.2 |
| A link of 100 Mbit/s, which is less than it must send | 31.8; 17.5 | 29.1; 5.4 |
| A disk of 20 MiB/s | 35.0; 5.5 with only the first cause mended | 6.9; 5.4 |
| A fifth of its CPU time and a disk of 25 MiB/s, for 35 s | not run | 12.4; 5.1 |

**Costs.** A replica that is left behind fetches its blobs, and its log lags. If a second member is lost then, calls wait until it has caught up. No committed data is on fewer than three disks, as before.
While a node's own overdue blobs fill its disk, it does not catch up at all. A node that is slow enough still breaks P3 for its own processes, until it sheds them.
Two slow replicas of one shard still make its checkpoints late.

## Rests on a crowded host

**Problem.** At full size, nodes of busy hosts had late checkpoints. We guessed that `WritePace` took waits for a CPU for a contended disk, and rested.
We ran `crowded.toml` on three to five cores, on a host with a load of 25 to 320 from other work, and read each node's metrics every 8 s.

| Disks | Share of the time that blobs rested | Oldest checkpoint, s | What late checkpoints waited for |
|---|--:|--:|---|
| In memory | up to 3% | 7.4 | their programs' strands |
| 1 ms a request, two runs | up to 12% | 12.1 and 8.2 | the replicas, with little unwritten. In the second, sockets held up to 14 MB behind the starved carriers |
| 8 ms a request, two runs | up to 1%, and 16 to 92% | 13.1 and 35.4 | the replicas, with little unwritten; the disk |

So the guess holds only where the disk is slow too. At full size the median host's writes took 1.4 ms, and 95% took 3.2 ms or less, so it explains few of the late nodes.

**Change.** A write of the log may take twice the latest recent tick longer before blobs are blamed. We ran two pairs side by side, with 350 processes and disks of 8 ms.
In the first, rests fell from 25% of the time to 12%, and the oldest checkpoint from 21 s to 16 s. In the second the loops were on time, and nothing changed.

## Several writes at once

**Problem.** In that second pair, checkpoints were 10 to 15 s old with hardly any rests. `Pack::write` made one request at a time, of at most 256 KiB or one hole.

| Option | Verdict |
|---|---|
| Longer writes | They [fragment the file](blob-lane.md#where-a-blob-goes), and the log waits behind them on every disk |
| Always several at once | On a disk that is short of bandwidth or of requests, the log would wait behind them all |
| io_uring, as for reads | A killed node's write could land after its successor had read the file |
| **Up to eight through AIO, while a round takes about twice the time of an index page or less** | Chosen. A disk whose pages take under 0.5 ms is written as before |

Two pairs of labs ran side by side on an overloaded machine, and the checker passed all four runs. Every disk was slowed for 35 s.

| Disks | Figure | Before | After |
|---|---|--:|--:|
| 8 ms and 300 MiB/s, with 100 processes a node | One node's oldest checkpoint, sampled every 5 s | 7.1 to 21.9 s, rising | 5.2 to 5.9 s |
| 2 ms and 30 MiB/s, with 66 | The p99 of checkpoints' ages before the slowdown; calls' p99 after it | 5.4; 8.2 s | 5.1; 4.4 s |

The second pair shows only that nothing got worse, since the machine's other work set those times. The cost is a buffer of up to 2 MiB on a distant disk.

## Longer gathering

Small puts began every 150 ms and not 50, replicas wrote every 200 ms and not 100, and a write could have 512 KiB. That is the commit "Gather small checkpoints for longer", which the next but one undid.
In a pair of runs with 60 processes a node, the blobs' writes fell from 93 a second to 67, and their thread's CPU time by a quarter. But that was 0.6% of the node's, and packets fell by 0.7%.
Each checkpoint was committed 0.15 s later, which by arithmetic adds 6% to what a restart redoes. Pushes already fill their packets: with an MTU of 60,000, 4 MB took 71 segments, and 30 came back.
