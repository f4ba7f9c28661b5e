# A stale handle worked again

**How it showed.** While a file was missing, as on a disk that was mounted late, its handle gave `ESTALE`. Once the file was back, the same handle's
next write succeeded, after a hole where the refused ones belonged. P7 says that `ESTALE` is for good.

**Cause.** Staleness was looked up afresh at each call, and recorded nowhere.

**Fix.** The table `stale_handles` holds each handle that has been told so, until it is closed. A handle that nobody used meanwhile carries on, and the
file still gets its stranded edits.

**Tests.** `MissingFile.NeverRevivesAHandleThatItHasFailed`. `GetsItsEditsBeforeAHandleReachesIt` and `ASnapshotInPlaceOfItsDiskIsNotTakenForIt` had expected
the revival, and now check the file's bytes without it.

**Cost.** One commit at a handle's first `ESTALE`, and one more table.
