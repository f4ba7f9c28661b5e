# The proxy waited for its own client's lock

**How it showed.** A job with two connections hung:

1. With no fault, at a login, while it had truncated a table that some function with a standard SQL body reads.
2. At a rebuild, on a prepared statement that it no longer used.
3. When its two open transactions were rerun in the other order.

**Found by.** An outside tester of the proxy.

**Cause.** `pg_get_function_sqlbody`, `pg_get_ruledef` and a Parse all lock the relations that they name. A rerun waited with no limit.

**Fix.** If a stored tree names a relation that is locked, its calls and tables are read from the tree. A statement that waits 10 ms for a lock is prepared at its next use.
A second connection watches a silent rerun, and gives it up after 10 s on one lock. `lock_timeout` would not do there, since the client can see and change it.

**Test.** `ProxyRedo.ALockOnATableThatTheSessionDoesNotUseHoldsNothingUp` and `ARedoDoesNotWaitForALockForEver`.

**Cost.** Two more round trips for each prepared statement in a rebuild. A rerun behind a long migration gets 40001.

**Failed attempts.** None.
