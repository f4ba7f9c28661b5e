# `run` made a new site where the disk of the old one was not mounted

**How it showed.** With `PERDURE_DIR` on a disk that was not mounted, `run` made a new site on the bare mount point. A job that had already run then ran again. `up` made one too.

**Found by.** A reading of the code after earlier fixes.

**Cause.** Nothing outside a site's folder said that there had been a site.

**Fix.** Whatever starts a site's parts notes its mount point in the user's state folder (`site/site_disk.h`). If site.toml is missing and nothing is mounted there, no site is made.

**Test.** `test_no_new_site_takes_the_place_of_one_whose_disk_is_not_mounted`, which failed before.

**Cost.** One link for each site that is not on the state folder's disk. It stays after the site is deleted. Not caught: another user's first command, another disk at that mount
point, a state folder that is missing too or cannot be written, and a site that this release has never started.

**Failed attempts.** None. Rejected: to let only `up` make a site in `PERDURE_DIR`, since a start-up script gives `up` too. A note for each mount point would
refuse every site in `/tmp` after one was made in a service's private `/tmp`.

**Second reader.** Unmounted a site's disk, and named the site through links, by a relative path and as the mount point itself. No new site was made.
The site started after it was copied back to the bare mount point, and another could be made beside it.

**A second fix.** An outside tester gave the command with another state folder, as a timer would, and the job ran again. No site is now made below an entry of `/etc/fstab` that is not mounted.
The test is `SiteDisk.NoSiteIsMadeBelowAListedDiskThatIsNotMounted`. A disk that only a systemd unit mounts is still known only by the note.

**A third fix.** The note is also a link in `/var/tmp`, for other state folders and users: `new-site-on-an-unlisted-mount-point`. Anybody can write there, and paths are used again, so it counts only if:

- Its owner is the caller, root, or the owner of a folder on the site's path. Each of those could stop the caller anyway.
- The folder above the mount point is older than the note, and its owner has not removed their own note.
- The bare mount point is not a public folder such as `/tmp`, over which a service may have a private mount.

The test is `test_a_shared_note_of_a_disk_holds_only_for_its_own_place_and_from_a_user_with_a_say`.
That missed root's `up` for another user's site below root's folders, since such a note equals a forged one.

**A fourth fix.** Any user's note now counts while the mount point is empty, as a bare one nearly always is. The refusal says to put a file there, which a forger cannot undo. So a forged note costs one message, and never stops a site for good.
The test is `test_any_users_note_of_a_disk_holds_while_its_mount_point_is_empty`, which failed before. The cost is one listing of `/var/tmp` for each command that finds no `site.toml`.

**What is left.** With no note in sight, as in a service with a private `/var/tmp`, all that the command can see equals a first `up`, which must work. That has no fix.
A stranger's note for a mount point that holds files is a choice: it equals a forged note for any ordinary folder, and to heed it would let any user refuse every other user's first `run`.
