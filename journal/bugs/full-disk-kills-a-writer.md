# A disk that filled at once killed a writer

**How it showed.** A host's `fallocate` filled a pinned server's disk for half a second. A program in a burst of writes was ended with SIGKILL.

**Found by.** An outside tester of the files.

**Cause.** The server looked for room before it committed a promised write. If the room had gone when it made the write, `ENOSPC` became the outcome.

**Fix.** Such a write now counts as not yet run, also if only a part of it fitted, and waits for room. It also waits if only the server's own folder is full.

**Test.** `StorageTest.APromisedWriteIsPutBackIfItsRoomIsTakenAfterItsCommit`.

**Cost.** A disk that shows free space and yet refuses the write is tried again at each commit.

**Failed attempts.** None was built. Reserving the promised bytes would leave blocks past the end of each file that a burst has written.
