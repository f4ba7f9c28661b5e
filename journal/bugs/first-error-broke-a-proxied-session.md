# A first statement that failed broke the session

**How it showed.** After an error at its first Parse, each statement of an autocommit session failed with 26000.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy took its own `BEGIN` for prepared, though PostgreSQL had skipped that Parse.

**Fix.** It forgets its statements when one of their Parses is skipped.

**Test.** `ProxyCrashes.AFirstStatementThatFailsAtItsParse`.

**Cost.** None.

**Failed attempts.** None.
