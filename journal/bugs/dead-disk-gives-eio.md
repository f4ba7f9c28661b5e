# A call gets `EIO` when a storage server's disk loses power

**How it showed.** The file system was shut down while the server ran on. A read or an open then failed with `EIO`, though the next start would have served it. Writes already stopped the server.

**Cause.** The error of a system call was taken for the call's own.

**Fix.** After an `EIO` the server syncs its root. If that fails too, it stops without answering. A bad sector, or a dead disk that is mounted below the root, still fails only the calls that need it.

**Test.** `OwnDisk.StopsItsServerIfItLosesPowerAloneAndFailsACall`.
