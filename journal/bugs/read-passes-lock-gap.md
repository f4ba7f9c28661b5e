# An empty read let a holder overwrite the host's update

**How it showed.** A holder had read a count when the server was killed, and the host added one under the same lock. The holder's buffered read then met
the end of the file, and its overwrite was allowed. Two additions were confirmed, and the count rose by one.

**Found by.** A tester of the clients, who shared files between durable programs and the host under kills and power cuts.

**Cause.** Any read since the start counted as having seen the change.

**Fix.** Only reading the whole file, from its beginning, counts. A file that the holder has locked itself needs no reading, nor does its journal.
A removal is now checked as an overwrite is.

**Test.** `HostsLocks.NorWhatItHasOnlyReadOnToTheEndOf` and `ButALockThatItTakesAfterwardsCoversThatFileAndItsJournal`, and a removal in
`AHolderCannotReplaceWhatWasChangedWhileNoServerHeldItsLock`. Each failed without the fix.

**Cost.** A holder that has read only a part of such a file gets `EIO` until it releases its locks.

**Failed attempts.** Without the exception for locked files, a daemon with a lock on its pid file could never write its SQLite file again.

**Second reader.** The same tester found that, and that a holder could still remove an inbox which the host had added to.
