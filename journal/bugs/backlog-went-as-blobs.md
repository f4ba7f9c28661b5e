# A server's backlog went as blobs, and its shard stopped

**How it showed.** At full size, the shard of the busiest ledger and queue committed next to nothing for 35 s after a restart. Its owner had a fifth of its cores idle, and its server host used 0.15 of one.
A quiet ledger in the same shard stood still too. The owner twice handed the shard on because "a copy here has not been flushed for 10 s", which changed nothing.

**Cause.** Any record of over 128 KiB went as a blob. That was meant for large writes, but a batch of 512 small calls is as long. A replica takes a record only once it has the record's blobs,
and two of the four members were on crowded hosts, where blobs waited for seconds. So every later record of the shard waited too, the backlog grew, and the next batch was a blob again.
A server flushes only when all its records are committed, which explains the message. A slow standby also lost such blobs at the trim, and had to be seeded.

The members' logs show that those volumes' records were blobs. That they were what the shard waited for is an inference: no metrics were kept from the run.

**Fix.** A long record goes as a blob only if it has 16 KiB or more for each statement.

**Test.** `ReplicatedVolumes.TheLongBatchesOfABacklogDoNotWaitAmongBlobs`, in which no blob moves.

**Left.** A large write on a crowded site still holds up its shard's other volumes.
