# A move for balance parked a healthy program

**How it showed.** A static program with a heap of 100 MiB printed numbers from `rdrand`, on an idle site of four nodes. Its node was drained and undrained. When its shard went home, it was parked, with "diverged from its log". No release had the fault.

**Cause.** If a hand-over's first checkpoints took over 100 ms, the processes [only flushed their logs](../starved-processes.md#the-pause-of-a-move), and the heir replayed them.
The rule took that time for a sign of a slow node, but one large heap is enough. Here the first checkpoint took 1.1 s, and in the drain the last one had taken 21 ms.

**Fix.** The rule is removed, so each process stops at a checkpoint again. A slow node's pause is as long as it was before.

**Test.** `HandingOver.OneWhoseCheckpointsAreOnlySlowLeavesNothingToReplay`, whose four processes all stopped before.

**What stayed** until [moves followed the log](planned-move-parked-a-program.md). A node that cannot finish the checkpoints within 3 s resigns without them, as in 0.3.1. So does one whose checkpoints are late, if the first take over 1.5 s.
Sparing a drain that second rule did not help in the simulation, since such a node then ran into the 3 s.
