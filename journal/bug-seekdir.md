# `seekdir` skipped files

**How it showed.** A program noted its place in a folder with `telldir`, removed the files that it had handled, and went
back with `seekdir`. It saw 20 of 40 files.

**Found by.** A tester of the client libraries.

**Cause.** A folder's offset was a count of entries.

**Fix.** An open folder remembers the name behind each of its last 16,384 places, and a seek goes on after that name.
Places still equal counts while the folder does not change, so any other is taken as a count.

**Test.** `FileCalls.APlaceInAFolderOutlastsTheRemovalOfEarlierEntries`, against Linux.

**Cost.** Those names are in memory and in each checkpoint while the folder is open. An older place, or one from another
`opendir`, can still skip files in a folder that has changed.

**Failed attempts.** None.

**Second reader.** Found that a seek in `/proc` or `/dev` now began again, since those folders give all their entries
whatever name is asked for. The listing drops the earlier ones itself.
After that, seeks were right in 18 folders, among them one of 20,000 entries and some with mount points.
