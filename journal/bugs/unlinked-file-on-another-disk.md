# An unlinked file took its room on the server's disk, or went stale

**How it showed.** With a `[roots]` disk, an open file that lost its last name was copied into `kept/` in the server's own folder, and grew there. If that
disk was the smaller one, its writer got `ENOSPC` though the root had room. If the file had another name outside the root it could not be copied, and gave `ESTALE` after a restart.

**Found by.** The review of release 0.1.0, and a tester of the clients.

**Cause.** The file needs a name to outlive a restart, and no hard link crosses file systems.

**Fix.** In those two cases it is linked into `.perdure-kept` in the root, under a random name. That name is first synced in `kept/`, so a server sweeps only its own links, and a crash leaves none behind.

**Test.** `UnlinkedOnAnotherDisk.StaysOneWithItsTwinOutsideTheRoot` and `HasTheRoomOfTheLargerDiskAndIsSeenByNoCaller`, which failed without the fix.

**Cost.** The host sees that folder until a clean stop finds it empty, and a handle goes stale if the host removes it. Such a removal takes three syncs while other calls wait, and the last close one.
A root that the server cannot write to, and a disk that is mounted below the root, are as before.

**Failed attempts.** None.

**Second reader.** A tester of the files kept five unlinked files open through 113 kills, half of them followed by a new mount namespace, and a move of the root by `cp -a`.
Bytes, inode numbers and their counts of links stayed right, and nothing was left after a clean stop. A full root was not tried.
