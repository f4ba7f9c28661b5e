# A move or a failed start of the storage server hid what the host had written meanwhile

**How it showed.** A lock's holder had read a count. While its server was down, the host took the lock and added to the count. The holder overwrote that with no error, if the server's folder had been moved with `cp -a`.
So it did if a start had been refused or killed in between, or somebody had read `server.db` with SQLite.

**Found by.** A tester of the operator's tools.

**Cause.** The gap began at the latest time of the server's own files. Any start or reader moves that on, and in a copy no gap was recorded at all.

**Fix.** Each commit under a lock stores its time. The gap begins there, or at the last change that followed it. A start saves the gap in a file before its redo, for the next start if it fails.
In a copy of the root, a file is known by the bytes that a clean stop noted, or else by its time of modification. A server that is moved without its root also remembers the disks below that.

**Test.** `MovedFolder.AHolderCannotReplaceWhatWasWrittenMeanwhile`, `HostsLocks.NoGapIsForgottenByAStartThatNeverCommits` and `NoGapIsForgottenInACopyOfTheServerThatKeptNoTimes`. All failed without the fix. The finder's two scripts pass.

**Cost.** One more statement in each commit under a lock, and a synced file at a start that finds locks; not measured. A file that no clean stop has noted, or of over 128 KiB, goes by its time in a copied root.
After a `cp -r` a holder must read it before it may overwrite it, and a `cp -p` or `mv` by the host is not noticed.

**Failed attempts.** The first form saved only the gap's beginning for the next start. By reading, the failed start's own redo then fell into the gap.

**Second reader.** The finder's scripts passed, as did 146 random operations under load, mostly moves. But in a copied root only times counted at first. So a `mv` by the host was missed, as was a write in the second of the stop
under `tar`, and a `cp -r` failed an innocent holder. The clean stop's notes now decide, which `MovedFolder.AfterACleanStopAHoldersFilesAreKnownByTheirBytes` tests.
Another found that after a crash and a move, the notes of a later clean stop vouched for the host's file. They now leave out all that a holder has missed. The first test has that stop, and failed without the mend.
That tester's script then passed. Holders that nobody disturbed carried on through moves by `cp -a` and `tar`, also from a folder that 0.1.0 had crashed in. After a kill and a `cp -r`, most of them got `EIO`.
