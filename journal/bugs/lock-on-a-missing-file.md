# A lock whose file a start could not find had two holders

**How it showed.** The host renamed the folder of a lock file, and the storage server was killed. Or the server was moved, and the lock file did not pass for a copy. A second program then got the lock, and both updated a count.

**Found by.** A tester of the operator's tools.

**Cause.** A start skipped such a lock, but left its holder's lease in force. The holder never used that descriptor again, so it never met `ESTALE`.

**Fix.** The holder loses its lease. If the file is on a disk that is not mounted yet, the lock is taken again once it is.

**Test.** `HostsLocks.AHolderLosesThemIfTheFileOfOneCannotBeFound` and `DiskBelowTheRoot.ThatIsLateHasItsLocksTakenAgainOnceItIsMounted`, which failed without the fix. The finder's script passes in its three forms.

**Cost.** A holder whose lock file the host has removed gets `EIO` after the next restart, if the server had no time to see that. The host can get a late disk's lock in the second after the mount, which costs the holder its lease only if it still has the lock or has written to that file.

**Failed attempts.** None.

**Second reader.** A tester had holders remove, rename, replace and hard-link their own lock files and folders. All carried on through kills, stops and moves by `cp -a` and `tar`.
A holder lost its lease when the host had removed its lock file seconds before a clean stop. So did one whose folder the host had renamed, and renamed back just before a kill. Both had carried on before the fix.
The server now records a removal that it sees. `HostsLocks.ButNotIfTheServerSawThatFileRemoved` failed without that. The rename back cost the lock until a locked file kept every path that it has had (`Holder.KeepsALockWhoseFolderIsRenamedAndRenamedBack`).
