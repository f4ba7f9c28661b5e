# A shard whose commits were stuck was handed on as if its owner's disk had stalled

**How it showed.** At full size, one shard was twice handed on because "a copy here has not been flushed for 10 s". Each time all its servers restarted, and nothing improved.

**Cause.** A server flushes only once all its records are committed. The standbys need only the committed ones, so they got ahead whenever [a record waited](backlog-went-as-blobs.md). The owner took that for a stall of its own disk.

**Fix.** The 10 s leave out the time in which one of the server's records has waited for over 1 s. A server whose disk has stalled has quick commits, or none pending, so its shard still moves.

**Test.** `ReplicatedVolumes.OneWhoseFlushWaitsForACommitStaysWhereItIs`. Without the fix, the shard moved twice in 30 s.
