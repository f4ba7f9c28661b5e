# An old snapshot of a disk below the root was served

**How it showed.** The disk came back as an earlier snapshot while the server was stopped, and a confirmed `put` was undone with no error.

**Found by.** An outside tester of the known issues.

**Cause.** [Only the root](old-snapshot-of-the-root.md) had a counted marker.

**Fix.** Each change on another disk raises a count in an attribute of that disk's top folder, which is synced with it (`shared/disk_marks.h`). A start refuses a disk that has less than was recorded, and calls wait at one that comes later.
The record names the disk, so an operator may still mount several in turn at one place.

**Test.** `ClonedDisk.AnOldSnapshotBelowTheRootIsRefusedUntilARebind`.

**Cost.** One more `setxattr` and sync for each change on such a disk; not measured. Callers see its top's time of modification as its time of change. Still not noticed: quite another disk.

**Failed attempts.** Rejected: keeping the top open, as the root is, since that would make `umount` fail.
The count was first the attribute's value. An outside tester of pinned storage found that `cp -an saved/. disk/` put an earlier value back, so a current disk was refused.
It is now in the attribute's name, and the highest one counts (`ClonedDisk.ADiskThatGetsSavedFilesBackIsNoSnapshot`). That adds a `removexattr` to each change.

## Without attributes

A disk's top is often root's, and then takes no attribute from the server. Its count is now that folder's time of change, which `chown(-1, -1)` raises with no right at all. The same serves for such a root.

**Test.** `ClonedDisk.AnOldSnapshotIsRefusedThoughItsTopTakesNoAttribute`, which failed without it.

**Cost.** One more sync for each change there. A current disk is refused if the host changes its top after the clock was set back, and the server changes nothing more before its restart.
Still open: a snapshot whose top is changed before the start. Rejected: a hidden file with the count, since the server may not write there either.

## Another disk, and marks below the top

After 0.3.1, a mount point is bound to its disk, and a disk whose top takes no attribute gets a mark further down. [The decision](../errors-in-doubt.md) has the options, and what cannot be decided.
Five of the six tests in `MarkedDisk.*` failed without that. The sixth shows that a personal site still accepts another disk.

**Second reader.** A clean stop forgets a disk that was unmounted under the server, but its mount point stayed bound, and only awaited disks could be given up. So the manual's steps did not admit a new disk.
They now free any bound mount point. `MarkedDisk.ThatWasUnmountedUnderTheServerKeepsItsPlaceUntilItIsGivenUp` failed without that.
