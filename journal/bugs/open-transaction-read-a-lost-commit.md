# A lost commit that an open transaction had read gave only 40001

**How it showed.** A transaction read a row that was committed after its `BEGIN`. A failover lost the row. The client retried in the same session, and saw the database go back.

**Found by.** A tester of release 0.4.0.

**Cause.** The notes had the database's position before a transaction and after it, but not in between.

**Fix.** They now get one after a statement, if the last is over 5 ms old. No probe can follow an error or part of a result, so a new timeline with no synchronous standby counts as a loss too. Either ends the session only if the rerun fails.

**Test.** `ARestoreIsNoticedOfACommitThatOnlyAnOpenTransactionHasRead` and `AFailoverIsNoticedOfACommitThatOnlyAnErrorHasShown` in `ProxyRedo`, and `lost-commit-that-was-read-gives-40001`.

**Cost.** At most one round trip for each 5 ms of a transaction, which `pg_stat_activity` then shows as the session's last query. A failover that lost nothing can give 08006 where it gave 40001.
One case is left: a file copy that is taken during the transaction and started on the same timeline, and that lacks only what the transaction saw after its last probe.

**Failed attempts.** None was built. A probe after every statement would double the round trips, and still miss errors. The timeline alone misses a restored copy of the files, which looks like a crash.
