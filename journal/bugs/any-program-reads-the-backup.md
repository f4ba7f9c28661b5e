# Any program could read a backup, or a moved site's old data

**How it showed.** A program with no grant read accounts, messages and other processes' variables in a backup. After a site's folder was renamed, one read the folder that `server replicate` had set aside. By reading, so could a mount show the folder of a server that was written with the kit.

**Found by.** An outside tester of the rights.

**Cause.** Programs read the host as the site's user, and only listed paths were refused.

**Fix.** Such data is recognised by its contents, in look-ups of the host, in mounts of the host's folders, and in bundles. A backup's file ends in its own checksum. A server's database has the kit's tables. A part's folder has `lock`, `format-1`, and `part.json` or `store`; a second tester locked a folder of data with the first two. A key lies beside `site.toml` and `.private`. So copies, unfinished backups and those of 0.3.0 are covered.

**Test.** `test_backups_and_copies_of_a_site_are_hidden_wherever_they_are`, which also has look-alikes that must stay readable. It fails on release 0.3.0.

**Cost.** Two more `fstatat` calls for each folder of such a path. It was not timed. A durable program cannot copy a backup or another site's folder. Cores, saved journals and a backup in a tar file are ordinary files.

**Failed attempts.** None was built. Listing a backup's path would miss every copy of it.
