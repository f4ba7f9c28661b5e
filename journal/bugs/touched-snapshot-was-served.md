# A snapshot was served once its top folder had been touched

**How it showed.** An old snapshot was mounted in place of a disk below a pinned server's root, and a host program made a file in its top folder. The server then served it, without the confirmed writes.
That took a personal site, or a top folder that the server may not write to.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** Where the top's attribute is missing or may have been removed, its time of change stood in. Any change of names there raises that time.

**Fix.** The server also records the path, identity and time of change of the file or folder that it changed last. That needs no right, and writes nothing to the disk. A snapshot has an earlier time there, or lacks the file in folders that are all older.
The top's own time now counts only if the first name of that path is missing, since whatever is moved into place gets a new time itself.

**Test.** `MarkedDisk.WhoseTopTakesNoMarkIsToldFromATouchedSnapshotByTheFileThatWasChanged` and `OfAWholeHostIsToldFromATouchedSnapshotToo`. `OfAWholeHostMayLoseItsMarksAndTheFileThatWasChanged` guards ordinary use.

**Cost.** One more row in each commit that follows a change on such a disk, and one more sync of the changed file, beside the first. Neither was timed.

**What stays.** If the host also changes that very file, or a folder above a file that the snapshot lacks, the disk equals the current one after the host has put older files back, as `rsync -aX --delete` does. That is the host's right.
A FAT disk of a personal site has no time of change and no lasting identity, so a counter in a hidden file would refuse every other such disk at that mount point.
To refuse writes to all these disks was the other proposal. It would stop every write to a second disk whose top is root's, which is the usual layout, and would not help a personal site.
