# A copy of a running site acted on the original

**How it showed.** `up --dir COPY` failed on the taken ports, but left the copy's servers running. They displaced the original's, and confirmed writes went into the copy.
`rm --purge --dir COPY` and `ledger transfer --dir COPY` changed the original, with status 0.

**Found by.** A tester of the operator's tools.

**Cause.** A copy has the original's addresses and key, and nothing tied a command or a server to the folders beside its site.toml.

**Fix.** If no node or names replica of this machine runs from its folder, and one answers at its address all the same, `up`, `serve` and every command but `down` refuse (`site/twin.h`).

**Test.** `tests/e2e/test_copied_site.py`, whose first two failed without the fix.

**Cost.** A look at one lock for each command, and one refused connection for each such part if the site is stopped. An original that takes over 2 s to answer is missed,
as is one on another machine. A copy that is started while the original is stopped takes its place, as a move does.

**Failed attempts.** The first version compared a `Result<optional>` with an empty `optional`, which is never equal, and so refused nothing. See [the same mistake](lock-of-an-ended-part.md).

**Second reader.** Started a copy without the nodes' folders, which passed for a bare site.toml. `up` and `serve` now count a missing folder too, but only for a machine that has some folder there: counting all refused a second machine on the same host.
The refusal at first advised other ports. A copy that had them joined the original's etcd, whose members' addresses are in its data, and made sound members set their data aside.
Now a member notes its address in its folder, and refuses to start elsewhere while that member still answers there: `test_a_copy_with_other_ports_stays_out_of_the_originals_etcd`.
A copy that starts while the original is stopped, or that was made under 0.1.0, [founds an etcd of its own](etcd-at-other-addresses.md).
Another started a copy with other ports beside the original, also with one of the original's members stopped. It was refused both times. With a key of its own it started. The original stayed healthy in all three.
A sound site became healthy after a restart, a crash and a move of its folder, and with an empty `address`, a garbled one and an emptied member.

## A copy of a site of release 0.1.0 took its database

**How it showed.** That release stored no [token](../two-sites.md). If a copy of its folder started first and changed the data in their PostgreSQL or Redis, the original was refused.

**Cause.** A search of two sites that 0.1.0 had made, of one node and of three, found their path in no file, etcd's among them. So a copy's bytes are those of a move.

**Fix.** Two things outside those bytes differ. The database's epoch is the time of the last take-over, and the original's `lock` files were born before it. A copy's were born after it,
unless the original has started again, and then the copy's name service lacks that incarnation. In either case the server exits and changes nothing. A site that has moved says so with the file `not-a-copy`.

**Test.** `test_a_copy_of_a_site_of_the_first_release_leaves_its_database_alone`, on both databases, and `test_such_a_site_moves_to_another_disk_on_its_operators_word`. All failed before.
Sites that 0.1.0 itself made on Redis, of one node and of three, opened in place, after a crash, after restarts, while running, after `mv`, and with the server on a bare machine. Copies by `cp -a`, `cp -r` and `tar` were refused, and their originals kept their job.

**Cost.** One step for a site that goes to another disk between its last start under 0.1.0 and its first under a later release. By reading, also for one whose last start under 0.1.0 never reached the name service.

**What no fix can tell.** Take an image of a stopped site's disk, and start it on another machine. In one case the first disk has been destroyed, and in the other it starts tomorrow.
The bytes, inodes, times and database are equal, and the first case must be served. That holds with tokens too. By reading, a copy also passes if it keeps the times of files on a file system
with no time of birth, or is written over the `lock` files of an older site.

**Second reader.** Used sites that 0.1.0 itself had made, with a ledger in PostgreSQL and a queue in Redis. They opened after `mv`, after outages of PostgreSQL, with only the servers upgraded,
and as a copy with `not-a-copy`, which was needed only once. A copy was refused twice, and again without its `lock` files, and its original kept its job and balance. Two things broke:

- The cost above is real. After `up --only ledger-0` of a stopped site under 0.1.0, that ledger took the site for a copy, in its own folder.
- The check is skipped once the database has a token. So after the original had been started under this release, and had written nothing, an earlier copy started and changed the data. The original was then refused.

The second is fixed. A server whose folder has been used and has no token is refused if the name service has missed the last incarnation, whether or not the database has a token.
The case `upgraded` of `test_a_copy_of_a_site_of_the_first_release_leaves_its_database_alone` shows it, and a script with the real 0.1.0 failed before and passes now. A spare machine's new folder is not held to this.
By reading, one that has been used with no token saved needs `not-a-copy`, if the server's last start was never admitted.

## An image of a site's disk took its database

**How it showed.** An image of a stopped site's disk was started as a drill, and paid from the original's PostgreSQL. The original was then refused.

**Found by.** Reading the docs.

**Cause.** Nothing on the disk differs, as is argued above. But the drive does.

**Fix.** The token file records the drives that it was written on, by the names that sysfs has for them, and its own time of birth (`kit/external/disk_identity.h`).
On other drives the server exits and changes nothing, until the operator makes `not-a-copy`, which the take-over removes. No word is needed if the first disk is at hand and no longer has the token.
Any copy of the file is also refused while another server has a session in the database.

**Test.** `test_an_image_of_a_sites_disk_gets_the_database_only_on_the_operators_word`, on loop devices, whose name is their file's. Serial numbers, arrays and logical volumes were
tried only on a folder laid out like sysfs, in `DiskIdentities.*`.

**Cost.** One step for each such server when a site moves to new drives, or is restored from a snapshot into a new volume.

**Disks with no name.** On Btrfs, ZFS, NFS or a virtual disk with no serial number, another machine now counts as another disk. The token records the machine's ID and its cards' permanent addresses, which an image does not keep.
So such a disk needs the operator's word when it moves to another machine. It was tried only on made-up identities, in `DiskIdentities.*`.

## A copy on like disks took the database

**How it showed.** Neither disk had a name, and the original was out of sight, so the copy passed for a move: `copy-on-like-disks-takes-the-database`.

**Fix.** The two cannot be told apart, so both now need `not-a-copy`, for a start and for a rebind. A server with a root, and a proxy, had no guard at all. They now note what they use in the file `origin`
(`kit/external/origin.h`). A copy in another place needs the same word, unless it names another root or URL. The test is `test_a_copy_of_a_stopped_site_serves_its_root_only_at_the_operators_word`.

**Cost.** One `touch` for each such server after a move by copying.

**Still open.** A block image on a drive and machine with the same names differs in nothing from its original. Nor does a copy on a file system with no times of birth, if its original is out of sight.
A root or proxy is unprotected until its first start under this release.

**Second reader.** Two kinds of copy still wrote to the original's root, and both now need the word. Each is a case of the same test, and failed before.

- The root was a link in the site's folder. The copy's link has another path, so it passed for another root. The note now has the folder's real path.
- The copy was made under 0.3.1, as for a rehearsal of the upgrade, so it had no `origin`. Such a folder is now refused if its database was born after its last write, and its root before that.
  A root that was copied too is newer, and passes. A copy that does not keep times is missed. So is a proxy's, since nothing shows whether its URL has been changed.

A copied proxy was refused, and started once its URL differed. A site that was renamed after a crash, or reached through a link, needed no word. Another user's `ps` and `up` were refused on a bare mount point.
