# One slow host made its neighbours' checkpoints late

With one machine's link, disk or CPU at a fraction of its speed, processes on sound nodes went 17 s and more without a checkpoint. It was found on separate hosts, where it broke P3 thousands of times.

A put waited seconds for its slowest replica, and the window of puts took that wait for a full disk. [The fix and its figures](../checkpoint-scheduling.md#one-slow-host) are with the scheduler.

These tests fail without it: `SlowDisk.OfOneReplicaHoldsUpNoCheckpointThatIsDueAndCatchesUpLater`, `SlowDisk.TakesItsOwnNodesCheckpointsFirstOnceTheyAreOverdue` and `SmallPuts.ThatEachTakeSecondsHoweverFewThereAreDoNotQueueUp`.
