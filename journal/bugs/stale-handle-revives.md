# A stale handle worked again

**How it showed.** While a file was missing, as on a disk that was mounted late, its handle gave `ESTALE`. Once the file was back, the same handle's
next write succeeded, after a hole where the refused ones belonged. P7 says that `ESTALE` is for good.

**Found by.** The review of release 0.1.0.

**Cause.** Staleness was looked up afresh at each call, and recorded nowhere.

**Fix.** The table `stale_handles` holds each handle that has been told so, until it is closed. A handle that nobody used meanwhile carries on, and the
file still gets its stranded edits.

**Tests.** `MissingFile.NeverRevivesAHandleThatItHasFailed`. `GetsItsEditsBeforeAHandleReachesIt` and `ASnapshotInPlaceOfItsDiskIsNotTakenForIt` had expected
the revival, and now check the file's bytes without it.

**Cost.** One commit at a handle's first `ESTALE`, and one more table.

**Second reader.** Moved a folder away and back across restarts. Reads, writes, `fstat`, `fsync`, locks, listings, `openat` and
the working folder kept giving `ESTALE`. A rename into the folder by its descriptor, and an open through `/proc/self/fd`, gave
`ENOENT` and later worked again. Neither reached a copy that was put at the old path.
