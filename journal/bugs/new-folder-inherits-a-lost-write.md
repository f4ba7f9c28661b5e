# A new folder could not be renamed, with `ENOSPC` on a disk that had room

**How it showed.** A write to a removed file failed on a full disk. The program was told, and closed it. A later folder got that inode's number, and each `rename` of it failed.

**Found by.** The check of the promises.

**Cause.** A lost write is kept by device and inode number, and outlives a file that was removed while open.

**Fix.** Only a regular file can be spoiled. Opening anything else of that number forgets the loss.

**Test.** `WriteBehind.NoFolderIsSpoiledByARemovedFileThatHadItsNumber`, which failed in two of three runs without the fix: it shows the bug only when the file system reuses the number. The finder's script passes.

**Cost.** None.

**Regular files.** One that reused the number was refused too, until it was written to. A loss now ends when its author closes a file that has no name. And while any write is lost, an `open` with `O_CREAT` first asks whether the file exists.
`WriteBehind.NorIsANewFileWhoeverRemovedTheOldOneOrMadeTheNew` failed in both of its cases without that. Each costs a `stat`, only while a write is lost.
A number is still taken for spoiled if another program both removes the closed file and makes the new one.

**Failed attempts.** None was built. A time of birth in the server's answers would cover that too, but a redo after a power cut gives the same file a new one, and its loss would be forgotten.

**Second reader.** A tester spoiled files on a full disk. One that was opened again with `O_CREAT` could still not be renamed, and a removed one failed its `fsync` and `close`.
Once its writer has closed a removed file, another descriptor of it no longer fails.
