# A shard waited a minute for a member that was being refilled at leisure

**Found by.** The lab, in [an hour of random faults](../runs/long-runs-after-0.3.0.md). It happened twice.

**How it showed.** Times are the lab's, in seconds.

1. From 682 to 751, no journal write of shard 57 was confirmed. After a power cut and damage to node 0's log, it had begun the joint step from members 7,1,9,0 to 2,1,9,0.
   That needs node 0, or both node 7 and the newcomer. Node 0 fetched next to nothing for a minute, and did not get ready for another shard's change in 115 s.
2. From 2158, five shards confirmed nothing for 34 to 68 s. All had nodes 0 and 1 as members. Node 1's disk was busy with damaged blobs, but it still counted as able to write.
   Node 0 was behind after a full disk, and fetched 752 MiB in 33.5 s, within the pace of a refill. The shards came back one by one as it did.

**Cause.** There were three.

- A member that is behind fetches blobs at a pace unless a quorum waits for it. It judged that by whether the others were in touch, proven and able to write, and by the members in its own log.
  But another may be all that and still be held up. And a newcomer's log lacks the joint step that needs it.
- An owner begins the joint step once a quorum of the new set keeps up, which it judged by their heads. An empty replica follows a trim at once, so just after one it has a recent head and no blobs.
- A node whose log is damaged checks each blob that it finds on its disk before it believes it. It checked one for each turn of the thread that writes blobs, in the order in which they were wanted.

**Fix.** An owner reports when an entry has waited a second for its commit, and each of its voters then fetches at full speed. For the joint step's quorum, a replica counts only if it has the entries that replace the last trim.
Blobs are checked 4 MiB at a turn, and those that a quorum waits for go first. No rule of safety changes.

**Test.** Each of these failed before: `Refill.GoesAtFullSpeedWhileCommitsWaitForAMemberThatIsOnlySlow`, `Refill.AfterDamageToTheLogChecksManyBlobsInEachTurnAtABusyDisk`, `SalvageOrder.BlobsThatAQuorumWaitsForGoFirst`, and the two of `SlowNewcomer`.

A simulation of the first case had six shards of twelve checkpointing processes, and disk jobs of 2 to 60 ms. Before, the longest stall was 12 to 16 s, and the damaged node needed over 130 s, in 12 seeds of 12.
After, they were 0.3 s and 3 s, in 5 of 5.

**Not explained.** In the first case the newcomer's node had idle seconds, which the pace alone would not leave. The record has no replica's state, so it does not prove that the newcomer was the second laggard.

**Cost.** While commits take over a second, a refill competes with them. A write of blobs can wait for 64 reads, on a node whose log was damaged. A change that needs its newcomer waits until that has caught up.

**A wrong guess.** A first fix hurried only the replicas of a joint step. The second case had no change of members.
