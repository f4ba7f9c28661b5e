# Snapshots that were taken in turn paid a job twice

**How it showed.** Eight nodes' disks were snapshotted one after another, with a job done in between, and the site was restored from them. It should wait. Run ten at a time, it paid the job again in 12 runs of 24.

**Found by.** A tester of an earlier release. The review of 0.4.0 showed that it was never fixed.

**Cause.** There were two. The first was seen in the logs of a failed run with disks in memory, where it failed 1 run in 12. The second was found by reading, and shown in the simulator.

1. A node told a peer that follows none of its shards of its progress only with a heartbeat, once a second. The ledger's nodes wrote the payment, and were snapshotted, before they had heard of the queue's write.
   So two of the queue's four old disks were never exposed, and the other two were refilled from them.
2. Each witness knows only its own peers. A disk that one witness had exposed was refilled at once from disks that another was about to expose, and then refilled those in turn.

**Fix.** The first write after a lull is told to all peers at once, and an exposed disk waits before it believes the others. [The options](../old-disks.md#witnesses-that-were-late) have the numbers.

**Test.** `SnapshotsInTurn.AreFoundOutThoughTheLaterOnesFollowARecordAtOnce` and `TwoWitnesses.ADiskThatIsFoundOutIsNotRefilledFromOnesThatAreAboutToBe`.
With disks in memory and eight at a time, the script then passed 40 runs of 40, and all four of the queue's disks were exposed in each. Before, one was missed in 4 of the 11 runs that passed.

**Cost.** A node that writes now and then sends each peer up to two more packets a second. A rolled-back disk is repaired 5 s later.

**A test that was changed.** `ReplacedServer.OfTwoHalvesOnlyOneAdmitsAFolder` needs a process's shard on a node that reaches the ledger, and left that to an election's random draws, which the new packets moved.
After its verdict it now stops the one member of shard 1 that cannot reach the ledger. Its partition and assertions are the same.
