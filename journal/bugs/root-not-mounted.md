# An unmounted root was served as empty

**How it showed.** A storage server whose `[roots]` disk was mounted late served the bare mount point. Open files gave
`ESTALE`, and new ones were confirmed into a folder that the disk then hid.

**Found by.** The review of release 0.1.0.

**Cause.** Any folder passed for the root.

**Fix.** The table `root` keeps the root's identity and how deep it lies in its mount. A start fails, and calls wait, if
another folder is at that path and is empty or lies under a former mount point. The same goes for an emptied `files/`. A copy with files in it,
another path in `[roots]` and a rebind still pass. For a folder of 0.1.0, the object that processes mount stands in for the record.

**Tests.** `Root.*`. `ARootElsewhereCanBeMovedButABareMountPointIsNotTakenForIt` now demands the refusal, where it took `ESTALE`.

**Cost.** A root that was emptied on purpose, such as a tmpfs after a reboot, needs a rebind. One more table.

**Second reader.** Swapped the disks of two servers. Both started, one answered with the other's file, and a confirmed `storage
put` overwrote that file. Any folder with files in it passed for a copy of the root.
