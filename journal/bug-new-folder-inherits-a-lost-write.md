# A new folder could not be renamed, with `ENOSPC` on a disk that had room

**How it showed.** A write to a removed file failed on a full disk. The program was told, and closed it. A later folder got that inode's number, and each `rename` of it failed.

**Found by.** The check of the promises.

**Cause.** A lost write is kept by device and inode number, and outlives a file that was removed while open.

**Fix.** Only a regular file can be spoiled. Opening anything else of that number forgets the loss.

**Test.** `MountedWrites.NoFolderIsSpoiledByARemovedFileThatHadItsNumber`, which failed in two of three runs without the fix: it shows the bug only when the file system reuses the number. The finder's script passes.

**Cost.** None.

**Still open.** A regular file that reuses the number is refused until it is written to, unless it was made with `O_EXCL` or `O_TRUNC` (`tests/known_issues/new-file-inherits-a-lost-write.sh`).

**Failed attempts.** None was built. An empty file cannot be told from one whose first write was lost, unless the server's answer gives an identity beyond the number.

**Second reader.** None yet.
