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
