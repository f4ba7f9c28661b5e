# `seekdir` to another `opendir`'s place skipped files

**How it showed.** A program noted its place, removed the files before it, opened the folder again and went there. It saw none of the 20 that were left.

**Found by.** An outside tester of the known issues.

**Cause.** A place was [an index into what one opening had listed](seekdir.md). Another opening took it for a count.

**Fix.** A place also has 41 bits of a hash of its name (`files/tree/places.h`). Another opening finds that name among those that the image has listed last, or else in the folder. If it is in neither, the next read fails with `EOVERFLOW`.

**Test.** `PlaceInAFolder.MeansTheSameToAnotherOpening`.

**Cost.** Up to 64 KiB of names in each checkpoint.

**Failed attempts.** Rejected: listing in the order of the hashes, as ext4 does. Every kind of folder is paged by name, so a reader would have to fetch all of it first.
