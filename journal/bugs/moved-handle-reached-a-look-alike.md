# After a crash and a move, a handle reached a look-alike

**How it showed.** The host replaced an open file by one with the same size, time and ends, and copied the crashed server's folder. The handle then read the other file.

**Found by.** A reading of the known limits.

**Cause.** A file that is being written has no hash, so the copy went by its looks.

**Fix.** Such a file is accepted only if no folder above it has been modified since the server ended. See [the decision](../errors-in-doubt.md#a-look-alike-in-a-copy).

**Test.** `CrashedAndMovedLargeFile.ThatHasNoHashIsFoundOnlyIfNoOtherCanHaveTakenItsPath`, which failed without it.

**Second reader.** After `cp -r`, every folder looked undisturbed if the server's own files were copied last, and the look-alike passed. A folder with a copier's time now proves nothing.
`CrashedAndMovedLargeFile.ThatHasNoHashIsNotFoundInACopyWithoutTimes` failed without that.

**A refused start** gave the database a later time, which hid an earlier swap (`refused-start-hides-a-look-alike`). The time of the last change that the server made would not move,
but it would refuse files that were only opened since. So every commit of a pinned server now records its time, as those under a lock already did, at the cost of one more row in each.

**A swap before the last commit** passed too, since that commit's time vouched for paths that the server checked only in its chores, 64 each second.
Each commit now checks the paths of up to 32 open files that the digest does not cover. If it finds another file at one, it also records when the last clean round began, and a copy is judged by that time.
`CrashedAndMovedLargeFile.IsNotTakenForALookAlikeThatCameBeforeTheLastCommit` failed without it, with 2 open files and with 100.
A walk of each path, one folder at a time, was costly. A program kept 40 such files open three names deep, and saved 300 others, each with a sync and a rename. `strace` counted 631,000 system calls in its server, against 141,000 before the checks.
So a path is now walked only if one `fstatat` does not find the open file there, and the count is 195,000. A file that is not among the 512 whose descriptors the server keeps is still walked. Each count is of one run, and none was timed.
To go by the last round whenever a commit has more to check would be safer, but [fails the handles in every busy folder](../remaining-losses.md#a-handle-reaches-a-look-alike-after-a-crash-and-a-move).

**Still open.** A swap during the server's very last batch, or its last round of checks if over 32 such files are open. The server's own changes of names come after the commit's check, and give the folder the same time as a swap would.
To refuse those too would fail any large database that had just made its journal (`IsFoundThoughTheServerHasJustChangedANameBesideIt`), and would still leave one tick of the files' clock. Only a hash of all blocks would tell, and that was not built.
