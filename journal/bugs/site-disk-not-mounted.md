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
Still not caught: root's `up` for another user's site below root's folders, since that note equals a forged one, and a service with a private `/var/tmp`.
