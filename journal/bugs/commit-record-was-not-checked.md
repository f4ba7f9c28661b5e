# The record of commits missed a restore, and failed shared snapshots

**How it showed.** After `pg_restore --clean` under a live session, its next commit hid the loss of the last. A second transaction that imported one snapshot got 40001.

**Found by.** An outside tester of the proxy.

**Cause.** Each commit overwrote the count, in a row that an old snapshot cannot update.

**Fix.** A commit adds one, and ends the session if the sum is not the expected one. With an imported snapshot it inserts a row of its own, and the rows are added up.

**Test.** `ProxyRebuilds.ACommitNoticesARestoreUnderItsLiveBackend` and `Proxy.TransactionsThatShareASnapshotEachCommitOnce`.

**Cost.** None. The table is unchanged.

**Failed attempts.** None.
