# A session that had only read went back in time

**How it showed.** It counted two orders, its database was restored, and it counted one.

**Found by.** The review of the known issues.

**Cause.** Only the session's own commits were counted.

**Fix.** After a read, the notes keep the newest visible commit and the flushed position of the WAL. A new backend must be in the same database, have that commit, and have recovered at least that far.

**Test.** `ProxyRebuilds.AReaderNoticesAnOlderBackupThoughThatHasGoneOn`.

**Cost.** One more statement at each commit, in the same round trip. A reader also ends if the data moves to another cluster.
With a cold copy or a synchronous standby the position proves little, and a busy database can reuse the commit's ID.

**Failed attempts.** None.

**Those two, narrowed.** A clean stop ends with a checkpoint, so after a start with no recovery the latest checkpoint must lie past what the session saw. A synchronous standby excuses a shorter WAL only on a new timeline.
The tests are `AReaderTellsAColdBackupFromARestart` and `ASynchronousStandbyExcusesNoLossWithoutAFailover` in `ProxyRedo`.
A cold copy is still missed once it has written and checkpointed more than was lost. PostgreSQL then shows a reader nothing that differs from a restart. A row for each start would tell, but a role that only reads cannot write one.
