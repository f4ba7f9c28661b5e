# A disk that was mounted late below the root was served as empty

**How it showed.** A test unmounted a disk below the root and started the server. It ran creates on the bare mount point, and did not hold up
the calls on a file that was open there.

**Found by.** The work on [an unmounted root](root-not-mounted.md).

**Cause.** Only the root itself was checked.

**Fix.** The table `mount_points` has each place where a walk has changed file systems. If a start finds an empty folder there, the calls that
need it wait, and others go on.

**Test.** `DiskBelowTheRoot.ThatIsLateHoldsUpOnlyItsOwnCalls`, which failed without the fix. Its neighbour checks the way out.

**Cost.** One more table. After a disk is taken away for good, its folder must be removed or given a file. A mount point that only release 0.1.0 has crossed is not noticed.

**A second fix.** A mount point with a stray file in it was still served, and `storage cat` called a confirmed file missing. Nothing can change a folder while a disk covers it.
So one whose time of change is before the server last started or changed a file counts as bare too. The test is `ThatIsLateIsAwaitedThoughItsMountPointHasAnOldFile`.

**Failed attempts.** None.

**Second reader.** Took a disk away for good while the site was down. Other files were served, and a file in the folder freed
the waiting call. Until then `ls -l` and `storage ls` of the folder above it waited, as did `storage rm` of the mount point,
and `ps --stuck` did not name the disk.
