# A removed open folder changed its number and mode

**How it showed.** After its server's restart, `fstat` gave another inode number, and 0750 for 0550.

**Found by.** An outside tester of the known issues.

**Cause.** An empty folder stands in for it, and was given all of the owner's rights. After a restart the host may reuse the number, so a made-up one was shown.

**Fix.** The number is pinned, as after a move, so a file that gets it from the host shows another. The stand-in has the same mode and times.

**Test.** `AnyVolume.ARemovedFolderKeepsItsModeAndSharesItsNumberWithNoOther`.

**Cost.** A row for each such folder that is open at a restart. The stand-in always has the owner's right to read, so that the server's folder can be copied.

**Failed attempts.** None.
