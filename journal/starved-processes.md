# Processes that wait for their turn, and the pause of their move

## Problem

In [`storm` at full size](runs/three-hundred-nodes.md#the-fifth-run), one node kept its twelve shards for 116 s after the restart, while a process there took a step only every 4 s. Its host lost a tenth of its time, as most did.
The coordinator saw nothing, since the node's timers were on time, and so were its checkpoints, which go ahead of other jobs.

Four machines on three cores showed the same signs. A turn of the loop took 5 ms, but each of a process's jobs waited 110 to 290 ms to begin. A call takes many jobs, so the median call took 1.7 s, of which the nodes' own histograms saw 0.2.

## Options

Each pair ran side by side on the same three cores, with 300 processes, on a machine with a load of 200 to 430. They are single runs.

| Option | Median call, s | Verdict |
|---|--:|---|
| Give jobs up to 16 ms of a turn when they are late, not 1 | 4.7 against 4.2 | Removed. The wait only moved to the slow jobs and the cores |
| Let a job take 32 inputs before it yields, not 2 | 4.2 against 3.7 | Removed |
| Tell the coordinator that the node is behind once jobs wait 200 ms, averaged over 2 s | | Chosen. Such a node lacks cores, and only shedding helps. It has not run on separate hosts |

## Leases

In five such runs, 626 renewals found their lease ended. In 404 the starved program made the renewal over a term after it had made its last good one, so it had not renewed in time.
In the other 222 the program made it within that time, but it took over 2 s, and was answered only after the term. A renewal waits behind its handle's earlier calls and their commits, and so behind the same queue of jobs.
None was refused promptly within its term. Whether each of the 222 reached its server late was not recorded.

## A timeout that seemed early

The second full run's one break of P12, "timed out when its process had been up for 1.905 s of it", was not explained or reproduced, and its trace was not kept. By its own clock the process had waited the whole 2 s.
That run had 1,650 hand-overs. The checker places a life's clock by its promptest step, and knows a life only by its steps, so a short life on a starved node could be counted short. That is a guess from reading.

## The pause of a move

With three cores a node at full size, 125 shards were handed over at fresh checkpoints, and 140 more without them. These are the stages of the first kind, from the nodes' logs:

| Stage | Median, ms | p90, ms |
|---|--:|--:|
| The first checkpoints, while the processes run | 527 | 1,190 |
| The last checkpoints, while they stand still | 653 | 1,566 |
| The election | 83 | 634 |

The last checkpoints are small, yet take as long as the first. Each passes through the loop, a worker and the replicas several times, and a node that sheds is slow at each.

**Commit b631e4a2 tried a rule that was then removed: if the first checkpoints took over 100 ms, a process only stopped and flushed its log,** and the heir replayed that. It still took a checkpoint if the replay would need over 50 ms of CPU time or 256 KiB of log, or could not reach the present.
A drain kept its checkpoints, since it may precede a change of release or of CPU.

In the joined simulation, with workers that take 100 ms over each job, the longest gap between answers fell from 1,000 ms to under 100.

In the lab, two sites of 200 processes shared three overloaded cores, one with this rule and one without. Each drained a machine, whose eight shards then went home for balance. The checker passed both.

| The processes stood still before the resignation: median, ms | Without | With |
|---|--:|--:|
| In the drain, which the rule left alone | 352 | 773 |
| On the way home | 1,287 | 358 |

The first row shows how unevenly the two were served. In both, the lab counted at most 9 of the 80 processes that changed machines as back within a second, since every node was as starved. None of this has run on separate hosts.

**It was removed because it [parked healthy programs](bugs/move-for-balance-parked-a-program.md)** that diverge in a replay, on an idle site. It could return for a process that is known to have no unpatched code, which nothing records today.

**The lab's definition of a move went back with it.** That commit counted a change of machine as a move even if it repeated steps, provided that it undid none. But a failover whose cause the lab does not know looks the same,
so its processes would have been left out of "back". Runs of builds in between may count more moves, and fewer processes as down.

## Not built

- The heir could [rehearse](rehearsals.md) once the first checkpoints are stored, which would take its restores out of the pause. The owner's report would have to name the heir early.
- A node whose first checkpoints take over 1.5 s still resigns without stopping its processes. That undoes their last steps, so the lab counts it as time down.
