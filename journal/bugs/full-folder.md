# A full folder stopped the storage server for good

**How it showed.** ext4 refused one more name in a folder, with most of the disk free. The server stopped, and stopped again at each start.

**Found by.** The review of release 0.1.0.

**Cause.** `ENOSPC` after a commit counted as a fault of the disk, though the reply was still held back.

**Fix.** `ENOSPC` or `EDQUOT` from a change of names, a size, a mode or a time now goes to its caller, in a redo too. A write still stops the server,
since its reply is on its way, but its room is reserved beforehand.

**Test.** `FullFolder.FailsOnlyTheCallThatFindsNoRoom`.

**Cost.** None.

**Second reader.** Filled a folder by `mkdir`, `symlink`, `link`, `rename` and creates, and used up the inodes. Each caller got
`ENOSPC`, a refused rename kept its source, and the server went on.
