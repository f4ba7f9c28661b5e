# A conversion took a lock from a holder that had missed nothing

**How it showed.** A holder had kept its lock through a restart of its pinned server. After `server replicate` a rival got the lock, and the holder
got `EIO`.

**Found by.** An outside tester of the operator's commands.

**Cause.** Any file whose time lay in one of the holder's gaps counted as another program's write, even if the server itself had set that time.

**Fix.** The conversion leaves out the times that the pinned server has noted as its own.

**Test.** `ConvertedLocks.OutlastATimeInAnOutageThatTheServerItselfHasSet`.

**Cost.** None. A holder still loses its locks if the host did write any file in one of its gaps, since an owned volume cannot refuse only the writes
to that file.

**Failed attempts.** None.
