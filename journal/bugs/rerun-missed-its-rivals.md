# A rerun missed its rivals

**How it showed.** Each of these went on after a crash with no error, and lost or showed the wrong data:

1. The rest of a streamed result came from a later snapshot. So did that of a suspended unnamed portal.
2. A rival committed while the rerun of a lone `LOCK TABLE` waited for it.
3. `INSERT ... SELECT FROM crosstab('...')` copied later data.
4. After a failover, a rival had the ID of a lost transaction.
5. A `FOR UPDATE` lock that a rival had held was taken again. This one was a known issue.

**Found by.** An outside tester of the proxy.

**Cause.** The check for rivals ran only between statements, and inside the client's transaction, where a look would fix its snapshot. It knew reads only from SQL text, and took IDs to be unique.

**Fix.** The mark says whether the client is amid a result. There, and after a lock under a fixed or absent snapshot, a second connection looks for rivals.
Functions with no SQL of their own that may read count as reading, and an explicit row lock counts as a `LOCK`.
Commits are counted from the last one seen, and a rival is assumed if the database has lost anything from before the transaction.
An implicit transaction notes a new snapshot if the last is over 5 ms old, so that commits from while the session idled are no rivals.

**Test.** In `ProxyRedo`: `TheRestOfAResult…`, `AnUnnamedPortal…`, `ARivalThatCommits…`, `AFunctionWithNoSql…`, `ARivalIsNoticed…` and `ARowLock…`.

**Cost.** More transactions get 40001 after a crash if anybody has committed, or if no second connection can be had. One more round trip for a statement in autocommit after a pause.

**Failed attempts.** Two ideas were dropped unbuilt. Taking any read lock in a writing transaction for a copy, or the row lock of any `UPDATE` for a guard, would fail nearly every rerun in a busy database.
The lock of an `UPDATE` has [a check of its own](rerun-retook-an-updates-lock.md).
