# A restore began after its life had ended

**How it showed.** `CallsUnderRandomFaults.KeepThemWhenBatchesRunOnTheLoop` failed at seed 88 with "P2: process-3 lacks a blob": the shard's owner had read a blob that its log did not name. It looked like lost data, and was not.

**Cause.** A node rehearsed a takeover, and got the shard while that restore still waited for a thread. The adopted log had a later checkpoint, so the node dropped the rehearsed life and began another.
The first restore ran all the same, and asked for the blobs of a checkpoint that had been trimmed. Nobody took its result, and the second restore found all of its own.
On a real node such a restore takes a thread, reads and memory just when the wanted ones need them.

**Fix.** A restore does not begin once its life has ended. The simulator's check is unchanged.

**Left as it is.** A restore that has begun runs to its end, and its result is thrown away. If it misses a blob, the scrub ignores that, since the store no longer holds the blob.

**Test.** `Rehearsal.OneThatIsDroppedBeforeItsRestoreBeginsReadsNoBlob`, which failed before.

**Found in a second reading.** Such a restore builds a kernel whose `Outside` has been freed, and one constructor copied a reference out of it. The copy was never used, but it was a read of freed memory.
Every kernel test now builds its kernels while their `Outside` is unreadable, and crashed there before the fix.
