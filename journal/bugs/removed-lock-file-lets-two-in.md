# A removed lock file let two workers in

**How it showed.** A durable worker and the host's both locked, retried if `st_nlink` was 0, worked, unlinked and closed. About a fifth of their additions were lost.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** The server keeps a link to an open file that loses its name. The unlock comes before the close, so the host's waiter got the lock and still saw one link.

**Fix.** The server holds the host's lock on such a file until that link has gone.

At first that lasted for as long as any process had the file open, as a tester of the fix found. It now lasts 10 s at most.

**Test.** `RacingHost.ItGetsTheLockOfARemovedFileOnlyOnceThatShowsNoLink` and `ItGetsThatLockSoonThoughACallerKeepsTheFileOpen`.

**Cost.** The host's waiter waits up to 10 s, and sees the link if the file is still open then: `removed-open-file-shows-the-host-a-link`. If the server dies just then, the waiter still sees the link.

**Failed attempts.** Built and taken out: after a second, callers got a copy of a small file, and the link went. A tester showed that the host's later appends to a claimed spool were then lost.
