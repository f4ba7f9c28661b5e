# A refused copy overwrote a disk that was mounted in its folder

**How it showed.** With a disk at `files/big`, a backup of the server's folder was restored in place. The server was refused, but had already redone an
old write over synced bytes.

**Found by.** A tester of the store and the servers, who tried to break [the fix for old copies](old-copy-redo.md).

**Cause.** Everything under `files/` counted as being as old as the log.

**Fix.** A server that has [recorded a mount point](disk-below-root.md) redoes nothing until it is admitted.

**Test.** `OldCopy.NorOneOnADiskThatIsMountedWithinItsFolder`, which failed without the fix.

**Cost.** Such a server redoes its edits later. A backup that release 0.1.0 wrote has no such record.

**Failed attempts.** None.

**Second reader.** Read only, and saw no fault.
