# One client aborted the proxy

**How it showed.** A client replaced the prepared statement `perdure:session`. The proxy read past the end of its row, and all sessions waited for a restart.

**Found by.** An outside tester of the proxy.

**Cause.** The proxy's statements share the client's names, and nothing caught the exception.

**Fix.** Names that start with `perdure:` are refused. A function can still replace one, which then ends only that session.

**Test.** `Proxy.TheProxysOwnStatementsCannotBeReplaced`.

**Cost.** None.

**Failed attempts.** None.
