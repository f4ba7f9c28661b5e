# The commit of a lost transaction gave no error

**How it showed.** A psycopg job ignored the failure of an optional step in a savepoint, committed, and had no order. Another got the 40001 at a `SAVEPOINT`, which its driver cannot recover from.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy owed one 40001, and gave it to whatever came next. A later `COMMIT` went to a failed block, which answers with the tag ROLLBACK.

**Fix.** A lost transaction stays lost until it ends. `SAVEPOINT` succeeds in it, and any other statement and the `COMMIT` fail.

**Test.** `ProxyRebuilds.ALostTransactionNeverSeemsToCommit`.

**Cost.** None.

**Failed attempts.** None.
