# An open file with a second name went stale at a restart

**How it showed.** The root was on another file system than the server's folder, and a backup had hard-linked a file. A program replaced it while it was
open. After `down` and `up` its handle gave `ESTALE`.

**Found by.** A tester of the clients, who compared random file operations with Linux's under crashes.

**Cause.** Such a file cannot be linked into `kept/`, and a copy would be another file. The server knew none of its other names.

**Fix.** It searches the root for another name, and follows the file there.

**Test.** `Storage.AnUnlinkedFileOnAnotherFileSystemIsFoundUnderANameThatNoCallerHasUsed`, which failed without the fix.

**Cost.** Such a removal reads up to 100,000 entries while other calls wait; not measured. If the name is beyond those, or outside the root, the file gets [a hidden link](unlinked-file-on-another-disk.md).

**Failed attempts.** None.

**Second reader.** With the root on another file system, replaced an open file whose other name was two folders down. All 40
appends reached that name, through a crash and a clean restart.
