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

## A cold copy that has outgrown the loss

**Cause.** Once it has written and checkpointed more than was lost, PostgreSQL shows nothing that differs from a restart.

**Fix.** The first reader after each start adds that start's time to the comment of its role's table of commits. A cold copy is older than any start that a live session has seen, so it lacks that one.
A comment adds no row that a clean-up would delete, and no table that a logical subscriber would lack.

**Test.** `AReaderTellsThemApartThoughTheBackupHasOutgrownTheLoss` and `AReadersNoteOfAStartIsNoRival` in `ProxyRedo`.

**Cost.** One local commit for each role, database and start. In another database that is a rival, and can give a strict rerun 40001.

**Second reader.** Found two false errors, both mended. Another role's note counted as a rival. And a note that an absent synchronous standby lacked ended readers after its promotion,
so no start is noted where there is such a standby: `AReaderCommitsNothingThatASynchronousStandbyMayLack`. A cold copy can still be missed there.

**Still open.** A role that can make no table leaves no trace, and so no fix can tell for it: `reader-misses-an-outgrown-backup`. Ending each reader that returns after a restart and a checkpoint would end idle sessions at every plain restart.

## A second restart, and asynchronous commits

**How it showed.** Both were known limits of release 0.4.0. A reader missed a restore from a live backup if the restored database outgrew the loss and was restarted. And it went back in time when a crash lost a commit that it had read, and that was made with `synchronous_commit = off`.

**Cause.** PostgreSQL forgets where a recovery ended at its next start. The second was allowed on purpose, to spare readers of other tables.

**Fix.** A recovery drops the statistics, and the time of that outlasts a clean restart. A reader ends if that time has changed and the present start had no recovery. It also ends if the newest commit that it could see is lost, however that was made.

**Test.** `ProxyRedo.AReaderIsNotFooledByALiveBackupThatHasGoneOnAndRestarted` and `ProxyRebuilds.AReaderEndsIfACrashLosesAnAsynchronousCommitThatItHasRead`, which replaces the test that such a reader goes on.

**Cost.** A reader that idles through a crash and a restart ends, and so does one whose neighbour loses an asynchronous commit.

**Still open.** A restored backup that outgrows the loss and then crashes looks like the original after one crash. An asynchronous commit whose ID is below that of a surviving one is not looked for.
Ending every reader that cannot prove that it lost nothing would close both, but nothing proves that after any write, so no reader would outlive a restart. That was not built.
