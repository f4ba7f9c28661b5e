# The proxy ran a ROLLBACK that came before a syntax error

**How it showed.** After `BEGIN` and `ROLLBACK; SELCT 1`, an `INSERT` committed. On a direct connection it fails, since the transaction has.

**Found by.** A second reading of the proxy.

**Cause.** PostgreSQL runs nothing of a string with a syntax error. The proxy runs its statements one by one, and checked the syntax first only for a `COMMIT`.

**Fix.** It checks for either ending.

**Test.** `Proxy.ASyntaxErrorAfterARollbackInTheSameStringLeavesTheTransactionFailed`.
