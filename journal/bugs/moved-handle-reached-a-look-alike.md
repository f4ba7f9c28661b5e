# After a crash and a move, a handle reached a look-alike

**How it showed.** The host replaced an open file by one with the same size, time and ends, and copied the crashed server's folder. The handle then read the other file.

**Found by.** A reading of the known limits.

**Cause.** A file that is being written has no hash, so the copy went by its looks.

**Fix.** Such a file is accepted only if no folder above it has been modified since the server ended. See [the decision](../errors-in-doubt.md#a-look-alike-in-a-copy).

**Test.** `CrashedAndMovedLargeFile.ThatHasNoHashIsFoundOnlyIfNoOtherCanHaveTakenItsPath`, which failed without it.
