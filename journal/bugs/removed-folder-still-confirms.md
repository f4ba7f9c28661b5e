# A server whose folder was deleted went on confirming writes

**How it showed.** The folder of a running ledger or queue server was removed, or a server's `server.db` was replaced as `rsync` does it. Commands were still told of success,
for writes that lasted only as long as the process. With its lock file gone, `down` could not find the part either.

**Found by.** A tester.

**Cause.** Linux lets a file that has no name be written and synced. Nothing looked at the names again after the start.

**Fix.** After each sync, and before any reply to it, a server checks that its database and both logs are still at their paths. If the database is not, it exits as in a crash.
If only a log is not, it ends in order, which moves what that log held into the database. Every part but etcd also looks at its lock file once a second, and exits if that has gone.

**Test.** `tests/e2e/test_removed_folders.py`. Without the fix, five of its six writes were confirmed. The other cases were not run without it.

**Cost.** Three `statx` calls for each batch that syncs, and one a second in each part. A part now also ends if its folder, or the whole site's, is renamed while it runs.
A node may acknowledge for up to a second after its folder's removal, which is as if that had come a second later. A file that is overwritten in place is not noticed, and etcd is not watched.

**Failed attempts.** None. Rejected: inotify, of which a user has only 128 instances, and which would not hold back a reply.

**Second reader.** Looked for false alarms, and found none: a site behind a link and a relative path, `sqlite3 .backup` of live databases, `cp -al`, `tar`, `chmod -R`, a touched `lock`, files of 60 MB, and a crashed site of release 0.1.0.
Removed each log of a queue and of a storage server: each ended, and lost nothing. Renamed a lone site under a program that appends: its parts ended, and after `up` the file was exact.

**A regression.** The case `key-read-after-moving-a-link.sh` then stopped in 8 runs of 8: renaming a symbolic link on the way to a site ended all its parts, since the watch went by the path as given.
It now follows such links once, at its start. `FileWatch.OutlastsALinkOnTheWayButNotItsFolder` shows that.
