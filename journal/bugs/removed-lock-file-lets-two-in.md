# A removed lock file let two workers in

**How it showed.** A durable worker and the host's both locked, retried if `st_nlink` was 0, worked, unlinked and closed. About a fifth of their additions were lost.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** The server keeps a link to an open file that loses its name. The unlock comes before the close, so the host's waiter got the lock and still saw one link.

**Fix.** The server holds the host's lock on such a file until that link has gone.

**Test.** `RacingHost.ItGetsTheLockOfARemovedFileOnlyOnceThatShowsNoLink`.

**Cost.** The host's waiter waits for as long as any durable process has the removed file open. If the server dies just then, the waiter still sees the link.

**Failed attempts.** None.
