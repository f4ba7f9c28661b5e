# A holder's `open` changed a file's time of access

**How it showed.** A program under `flock` opened a file and read nothing. The file got a new time of access. It came with [the digests of holders' files](swapped-folder-passes-lock-gap.md).

**Found by.** A second reader.

**Cause.** The server read the file for a digest, as it reads for a caller.

**Fix.** It reads digests, and the bytes that an edit replaces, with `O_NOATIME`.

**Test.** `HostsLocks.OnlyAHoldersOwnReadChangesATimeOfAccess`, which failed without the fix. So did the case on a site, which passed with it.

**Cost.** Two `fcntl` for each such read. Linux refuses the flag for another user's file unless the server is root, so those still get a new time. So does a file that a redo reads.

**Failed attempts.** None.

**Second reader.** None yet.
