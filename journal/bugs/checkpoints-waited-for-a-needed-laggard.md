# Checkpoints waited for a slow member that they could not do without

**Found by** a developer, in the logs of [a rack's loss at full size](../runs/the-restarts-tail.md#a-racks-loss-at-full-size) with seed 80111.

**How it showed.** Nine shards of one node had lost a member, and another was about 70 MB behind in its blobs. Their checkpoints waited for 12 to 34 s. The spares were called, dismissed after 12 s while checkpoints still waited, and called again.

**Cause.** The logs show the waits. The first four causes were read from the code, and the tests show them.

- Only a slow commit called the spares. But a checkpoint appends its record only once a quorum has its blobs, so the laggard kept up with the log.
- For the same reason the spares copied the shards at a refill's pace, which is 8 MiB/s on a busy node.
- A slow member wrote a needed blob early only if it was known to be needed when the blob was pushed. One that had to be fetched came last of all.
- A put took any two peers for a quorum, even a newcomer or a single spare. So it did not ask the laggard to hurry, and could append a record that stalled the shard's calls.

**Fix.** A put counts the same quorums as the log. After a second it presses the slow member that it needs, whether that has the blob in its queue or has yet to fetch it.
If a member is missing, a checkpoint that has waited 3 s calls the spares and keeps them. Spares that are needed fetch at full speed, unless their own disks delay checkpoints.
In a later run on overloaded hosts, spares were called 7,000 times and their copies filled the disks. So for a laggard, an owner now has the spares of only two shards copy at a time, and only if they have room. A checkpoint calls them only if the other two members stored it within a second.
An owner also logs how far each replica is whenever a commit has waited 3 s.

**Test.** `Spares.StandInForAMemberThatOnlyCheckpointsWaitFor`, `SparesOfManyShards` and `BehindForAnotherShard.IsPressedForABlobThatItTurnsOutToBeNeededFor`.

**Cost.** An owner's third shard waits for the spares of the first two. Spares are now called for checkpoints too, so a rack's loss may cause more copying.

**What is left.** The spares must still copy the shard before they count. With two slow members and none missing, checkpoints come as fast as the better one stores them.
