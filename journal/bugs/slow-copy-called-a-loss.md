# Spares that were still copying were called a loss

**How it showed.** Two of six racks were lost, and the spares needed 45 s for one checkpoint. After 10 s `status` advised `shard
accept-loss`, which went ahead.

**Found by.** An outside tester of the store.

**Cause.** A replica counted as starved once its head had not moved for 10 s. One record can name gigabytes of blobs.

**Fix.** Each blob that arrives counts as progress, for proofs and for elections.

**Test.** `CatchingUp.IsNoLackOfAQuorumWhileTheBlobsOfOneRecordKeepComing`.

**Cost.** None.

**Failed attempts.** None.
