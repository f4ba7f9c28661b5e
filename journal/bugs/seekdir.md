# `seekdir` skipped files

**How it showed.** A program noted its place in a folder with `telldir`, removed the files that it had handled, and went
back with `seekdir`. It saw 20 of 40 files.

**Found by.** A tester of the client libraries.

**Cause.** A folder's offset was a count of entries.

**Fix.** An open folder remembers the name behind each of its places, and a seek goes on after that name. It first kept only 16,384, and took an
older place for a count, which still skipped files. Now it keeps 32 MiB, at 32 bytes and the name for each, and a read after a seek to a forgotten place fails with `EOVERFLOW`.
Places still equal counts while the folder does not change, so one from another `opendir` is taken as a count.

**Test.** `FileCalls.APlaceInAFolderOutlastsTheRemovalOfEarlierEntries`, against Linux. Both of `PlaceInAFolder` failed with the limit of 16,384.

**Cost.** Those names are in memory and in each checkpoint while the folder is open. Going back past the limit is an error even in a folder that
has not changed. A place from another `opendir`, of which POSIX promises nothing, can still skip files.

**Failed attempts.** None.

**Second reader.** Found that a seek in `/proc` or `/dev` now began again, since those folders give all their entries
whatever name is asked for. The listing drops the earlier ones itself.
After that, seeks were right in 18 folders, among them one of 20,000 entries and some with mount points.
With the larger limit, a tester of the files read 40,000 long names, crashed the site and removed 4,901 files. Five seeks, up to 40,000 places back, were right. The 32 MiB limit was not reached.
