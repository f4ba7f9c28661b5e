# A disk that was mounted under running parts was overwritten

**How it showed.** `up` ran before the site's disk was mounted, and the mount then arrived. The running nodes overwrote the real logs, and the servers their real files.

**Found by.** A tester of the core promises.

**Cause.** Parts reach their files by path, and the path had come to lead to another folder.

**Fix.** A node's store holds its folder open, and reaches every file through that. Each part but etcd also watches the table of mounts, and exits at once if its folder has become another.

**Test.** `tests/e2e/test_late_mounts.py`, which failed without the fix.

**Cost.** A sleeping thread and two descriptors in each part. Outside the store, a write by path in the instant between the mount and the exit still lands on the new disk.
A mount over `control/` alone, or below a part's folder, is not noticed.

**Failed attempts.** None.

**Second reader.** Thirty unrelated mounts, a remount and a bind of the site over itself stopped no part. When the real folder was mounted under a
busy site of three nodes, every part but etcd ended, and none of its files had changed after 3 s. The members of etcd ran on, and `up` then failed on
their ports.

**A second fix.** The keeper of each member of etcd now watches for it, and kills it. The test is `test_etcd_ends_too_when_a_disk_is_mounted_over_its_folder`.

**A third fix.** A part now also ends when a mount comes or goes below its folder, or over `control/`, but for a storage server's own files. The test is
`test_a_part_ends_when_a_disk_is_mounted_over_some_of_its_files`.

**A fourth fix.** With the watching thread stopped, a names replica saved its table on the new disk. `replace_file` now checks the mounts after it has made its draft.
A later mount hides the draft, so the rename fails, and no instant is left. That costs one reading of the table of mounts for each save. The same trial then left the disk empty.
The test is `File.ReplacingAsksItsGuardOnceTheDraftIsMade`.

**A fifth fix.** Between the mount and the exit, a part could still make or remove a file: `part-writes-to-a-disk-just-mounted`. Each part now keeps its folder open, and paths below it are
rewritten to `/proc/self/fd/N` as they go to the kernel (`base/anchor.h`). SQLite's `open` and `unlink` are replaced to do the same, a node's server host inherits the descriptor, and etcd gets a working folder and a relative path.
Making `Part::dir()` that alias was rejected, since every message would have shown it, and SQLite resolves it back. A mount namespace needs a privilege that parts lack.

**A sixth fix.** A mount *below* a part's folder, or over `control/`, had only the watch and the guard of `replace_file`. With the watching threads stopped, nodes made a server's new files on disks that were mounted over `copies/`:
`part-writes-to-a-disk-mounted-inside`, which failed before. `anchored` now opens the file's folder, asks whether the table of mounts has changed, and makes the call through that descriptor. A later mount cannot divert it, and an earlier one ends the part.
A node's server host does the same, and is given a digest of the mounts that its node started with. `remove_tree` checks each folder, where `remove_all` would have emptied the new disk.
This replaces the guard of `replace_file` and its test. It costs an `open`, a `poll` and a `close` for each call by path below the top of the folder. `RESOLVE_NO_XDEV` was rejected: it misses an unmount, and forbids the inner disks that a part was started with.

**A seventh fix.** etcd makes its own files by path, so a mount inside its folder had only its keeper's watch. Its working folder is now a detached clone of the mounts there, from `open_tree`, which belongs to no namespace and so gets no later mount.
A user other than root has a child make the clone in a user namespace, which ends at once. A lasting mount namespace was rejected: where mounts do not propagate, it would keep every disk of the host mounted for as long as etcd runs.
The test is `test_no_path_of_etcd_leads_to_a_disk_that_is_mounted_inside_its_folder`.

**Still open.** Where the site's user may make no user namespace, etcd still has only its keeper's watch.
A call that bypasses `base/file.h` must remember `anchored`.
