# An upgrade dropped the old program's temporary files, and said nothing

**How it showed.** A worker made a report with `mkstemp` on a personal site, and was upgraded. The file never reached the host, as it does at an exit.

**Found by.** An outside tester of the operator's tools.

**Cause.** The old image is purged with its private folders.

A kill and a restart dropped them too, as a documented limit.

**Fix.** A process keeps the archives of its earlier programs, each in a stream of its own, and `perdure leftovers` joins them.

- A killed program writes its archive as at an exit. If it has no life, or its end is held up, the node packs the files from the image. A paused one is restored for that as a rehearsal, which can send nothing.
- A checkpoint at an upgrade point has the archive beside the image, so the program is untouched if it has to carry on. On a personal site, the command unpacks it on the host once the upgrade is done.

**Test.** `tests/e2e/test_leftovers.py`. All of it failed before, but for the test of files that do not fit.

**Cost.** A kill takes as long as its archive, and leftovers count toward `--disk`. So that a worker which keeps failing does not fill that, earlier archives get a quarter of what is free, and only 16 are kept.
The node packs in memory, so past 256 MiB those files are still dropped, and named. If the `upgrade` command is interrupted, the files are only in `perdure leftovers`.

**Failed attempts.** At first `upgrade` only named the files. Dropped on paper: to move them out at the point would change an image that may have to carry on, and to do it at the commit needs another life of the old program beside the new one.

**The limits.** A reader found that a large latest archive was dropped, and that the copy on the host was never synced. Earlier archives no longer count toward `--disk`, so the latest is always kept.
The node packs whatever the files really hold, and a stopped process's in steps of 64 MiB. That costs as much memory again for a moment, and up to about 2.25 times `--disk` on the disks.
`test_a_restart_keeps_the_latest_though_they_fill_the_limit` and `test_large_ones_are_packed_too` show it. The sync has no test. The oldest archives still go, since a worker that fails for ever must not fill its disks.

**An interrupted command.** An outside tester found that its repeat copied nothing. Each `upgrade` on a personal site now first copies what an earlier one has left, and marks that, so a file that the user has removed does not return
(`test_the_repeat_of_an_interrupted_upgrade_copies_them_once`). Files also keep their modes and times.
