# A removed lock file let two workers in

**How it showed.** A durable worker and the host's both locked, retried if `st_nlink` was 0, worked, unlinked and closed. About a fifth of their additions were lost.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** The server keeps a link to an open file that loses its name. The unlock comes before the close, so the host's waiter got the lock and still saw one link.

**Fix.** The server holds the host's lock on such a file until that link has gone.

**Test.** `RacingHost.ItGetsTheLockOfARemovedFileOnlyOnceThatShowsNoLink` and `ItWaitsForThatLockAsLongAsACallerKeepsTheFileOpen`.

**Cost.** The host's waiter waits for as long as any process has the removed file open, even a paused one: `removed-open-file-keeps-the-host-waiting`. In a gap of the server's locks, the waiter still sees the link.

**Failed attempts.** Two ways to end that wait were built and taken out:

- After a second, callers got a copy of a small file, and the link went. A tester showed that the host's later appends to a claimed spool were then lost.
- The lock was released after 10 s. The waiter then saw the link, which is the first bug again. A second reader advised that a wait is better than a wrong answer.
