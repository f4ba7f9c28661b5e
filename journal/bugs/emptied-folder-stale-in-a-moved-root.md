# After a crash and a move of a root, an emptied working folder gave `ESTALE`

**How it showed.** A worker's folder under a `[roots]` entry had a file come and go. The server was killed, and moved with `cp -a`. The worker could then make no file there.

**Found by.** A tester of the operator's tools.

**Cause.** The folder's recorded time was from its opening. Outside `files/`, an empty folder with another time was always taken for a bare mount point.

**Fix.** That is now so only for the root, and for the paths at which the server had gone on to another file system.

**Test.** `MovedFolderOfThisVersion.InARootElsewhereAnEmptiedFolderIsFoundButNoBareMountPoint`, which failed without the fix. The tester's script passed with it.

**Cost.** None, now that [a move keeps the mount points](disk-below-root-is-forgotten.md).

**Failed attempts.** None.

**Second reader.** None yet.
