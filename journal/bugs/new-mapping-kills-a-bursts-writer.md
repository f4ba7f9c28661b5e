# A new shared mapping killed another process's burst

**How it showed.** A process mapped a file that another was writing in a burst. The guard refused writes that had already returned, which kills their writer.

**Found by.** A reading of the known limits.

**Cause.** A guard took no heed of the server's promises.

**Fix.** It waits until that handle has made another kind of call, or is closed, and the handle gets no further promise. The writer's next write then fails with `ETXTBSY`.

**Test.** `AnyVolume.ANewGuardEndsABurstBeforeItRefusesAnyWrite`, which failed without the fix.

**Cost.** Such an `mmap` waits up to 3 s. A writer is still killed if its burst stalls for longer than 2 s, the server restarts in between, or the server is rebound.

**Failed attempts.** Rejected: waiting for good. An idle writer never says that its burst is over.
