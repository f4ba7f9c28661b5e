# A removed lock file let two workers in

**How it showed.** A durable worker and the host's both locked, retried if `st_nlink` was 0, worked, unlinked and closed. About a fifth of their additions were lost.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** The server keeps a link to an open file that loses its name. The unlock comes before the close, so the host's waiter got the lock and still saw one link.

**Fix.** The server holds the host's lock on such a file until that link has gone.

At first that lasted for as long as any process had the file open, as a tester of the fix found. Now, after a second or two, callers get a copy and the link goes (`shared/removed_lock_files.h`).
Their locks are still held on the original.

**Test.** `RacingHost.ItGetsTheLockOfARemovedFileOnlyOnceThatShowsNoLink` and `ItGetsThatLockSoonThoughACallerKeepsTheFileOpen`.

**Cost.** The host's waiter waits up to 2 s. The host no longer shares the bytes of such a file. One of over 1 KiB is taken for data, and so is only unlocked, and still shows a link. If the server dies just then, the waiter still sees the link.

**Failed attempts.** Rejected: only a time limit. A worker that is paused between its unlock and its close would then let two in again.
