# A reader that chained its transactions ended at each restart

**How it showed.** A session that only read, and ended each transaction with `COMMIT AND CHAIN`, got 08006 at a clean restart of PostgreSQL.

**Found by.** A tester of release 0.4.0.

**Cause.** The start of PostgreSQL was noted only when the session was idle, which it never was. `COMMIT; BEGIN` did the same.

**Fix.** It is noted after each commit too.

**Test.** `ProxyRedo.AReaderThatIsNeverIdleOutlivesARestart`, and `chained-reader-ends-at-a-restart`.

**Cost.** None.

**Failed attempts.** None.
