# A planned move follows the log

## Problem

A planned move took two checkpoints of every process on the giver, which is the overloaded node, and resigned after 3 s whether or not the heir could do anything. The heir began its restores only once it was elected.
In the 82 s after one restart of the full site, 5,147 processes moved. They paused for 0.17 s at the median, 600 of them for over 1 s, and one for 11 s.
A giver whose checkpoints were late resigned without any, so a move could [park a program](bugs/planned-move-parked-a-program.md).

## Options

| Question | Option | Verdict |
|---|---|---|
| Who does the work | The giver saves, as before, but may give up | Not built: the slowest node still pays, and the restores are still in the pause |
| | The heir replays while the giver runs | Chosen |
| The giver takes a checkpoint meanwhile | The heir's life replays on across it | Not built. That life's pages name blobs which the log no longer keeps, so the heir would have to pin them, and store them again. A busy program would also stay as far behind as it began |
| | The heir restores that one process again, and the giver postpones its checkpoints for 1 s near the end | Chosen |
| How the heir follows | Record by record | Not built: a program whose checkpoints come faster than a restore would never be ready |
| | In rounds, each up to the log's end at one question | Chosen. A round's length is also the measure of whether the heir keeps up |
| The last step | Stop before it, as a rehearsal after a crash does | Not enough: a divergence in that step would show only after the election |
| | End the log with a mark | Chosen. The tape cannot run out inside a step, so the heir checks every step |
| How the giver stops | It drops its lives | Only for those with a fresh checkpoint. For the rest, carrying on would need the replay that has perhaps just failed |
| | It keeps them, and gives them no input | Chosen |
| Waiting for the last commit | | Left out: the heir has the records that it has replayed, and adopts them |
| The election | Reuse what the heir has read | Not built: the adoption reads the log as ever, so nothing rests on the heir's guess |

## Gain

In the joined simulation, which is no measurement, four processes that call about every 12 ms go under 50 ms between two calls across a move, and the giver takes no checkpoint for it.
With a giver whose workers take 800 ms over each job, they go under 100 ms.

In the lab's `drain-rack` at `tiny`, on a machine that was busy with other work, 60 moves paused for 4.8 ms at the median and 12.2 ms at most, and none lost a step.

The election is then most of the pause. At full size it took 130 ms at the median, from the resignation until the heir owned the shard. It was eight messages in a row, each of which waits for a busy loop.

| Change | Messages, counted in the store's simulator |
|---|--:|
| Before | 8, by reading |
| A voter asks for the log with its vote, and not once it hears that the candidate has won. This helps every election | 6 |
| A named heir needs no pre-vote | 5 |

In the next run at full size it took 47 ms at the median, and 99 ms at the 90%. Other changes and other hosts came with that run.

With the fixes below for slow givers, a restart at full size on good hosts passed the checker. Its 3,339 moves paused for 100 ms at the median, 171 for over 1 s, and one for 7.6 s. So both marks are still missed.
That run's logs were lost, so the cause of the long pauses is not known. It predates the fixes for a tester's finds.

## What failed

- **The first run at full size missed the marks by far.** Its 5,154 moves lost no step, but paused for 492 ms at the median and 24 s at most. The halt alone took 268 ms at the median, since its jobs queued behind the giver's load, for up to 2 s each.
  A process that had not halted after 500 ms was taken for one that computes, and was saved. So the slowest givers took checkpoints after all, of up to 17 processes in 67 of 322 moves. So did any process that had no checkpoint yet.
  Now the jobs of a move go first on both nodes, only CPU time shows that a process computes, and a new process is replayed from its start.
- Each round began with a mark for every active process, so that the heir would not lag by steps that log nothing. That cost the giver a job for each. It was needless, since a process that waits logs whatever wakes it.
- A tester found four more. A heir whose replay waited for a mapped file never answered, so a drain never ended. A stream of starts kept the halt going for 34 s.
  Each logged change of size made the heir replay from the checkpoint again, within the pause. And a request to an outside server was cut if it began during the early checkpoints.
- Two of the first fixes were wrong. Giving the move up for a process that waits for a page made its drain endless, though it can be saved. Waiting for outside servers again after the saving kept the saved processes still for 7 s.
  So a request that begins while a neighbour's last checkpoint is stored is still cut, as in 0.4.0.
- The checkpoints that a process takes while it still runs were waited for only 1.5 s, as under the old timer. On a slow disk the last checkpoint then queued behind them, with the process stopped. Now they are waited for.
- The quicker election made the coordinator take a new site for a restarted one in two tests. It had counted a shard's first entry as a sign of an earlier owner.

## Cost

Each moving process has a second copy on the heir for as long as the move lasts, and its work since its last checkpoint is done twice. The log gains a small record for each process.
A move takes longer from start to end than its pause, and may be given up.
