# A call gets `EIO` when a storage server's disk loses power

**How it showed.** The file system was shut down while the server ran on. A read or an open then failed with `EIO`, though the next start would have served it. Writes already stopped the server.

**Cause.** The error of a system call was taken for the call's own.

**Fix.** After an `EIO` the server syncs its root. If that fails too, it stops without answering. So it does for a disk below the root, and its next start has only the calls that need that disk wait. A bad sector still fails only its own calls.

**Test.** `OwnDisk.StopsItsServerIfItLosesPowerAloneAndFailsACall` and `DiskBelowTheRoot.ThatDiesStopsItsServerAndThenHoldsUpOnlyItsOwnCalls`. Both use ext4.

**Second reader.** A tester found that a lock which the custodian had handed on kept the dead disk busy. The start now lets go of it. Only that tester's script has checked this.
