# A power cut dropped a lock holder's write

**How it showed.** A program under `flock` wrote to a new file and ended with status 0. After a power cut the file was empty, and the server's log blamed another program. Release 0.1.0 had no such rule.

**Found by.** A second reader.

**Cause.** A start took a file's time for another program's if it was later than that of `applied`, or over 2 s later than the holder's last call. The server's own time is either of those
if the disk's journal ends between a write and its mark, or within the reserving of room, or if a commit is slow. A write that was then set aside kept its record of success.

**Fix.** Around a holder's edits and reservations the server sets a flag in the bytes of `traces`, and another in its time of access. Only a power cut in between leaves the second alone, and the
edits are then redone unless the file has foreign bytes. A change that is nearly 2 s late first syncs a later limit. A holder's write that does give way, and may be unanswered, gets `EIO`.

**Test.** `PowerCut.InAHoldersWriteItTakesNeitherThatNorTheLock`, `AsAHolderReservesRoomItTakesNoEarlierWrite`, `NorDoesItAfterAHoldersSlowCommit` and `AHoldersWriteThatGivesWayToTheHostsFails`
each failed without the fix. So did a site whose server was held up just after its `pwrite` while the journal committed, and that kept the write with it.

**Cost.** Four unsynced system calls for each batch with a holder's edits, and for each of its reservations. One sync of `traces` in 1.5 s at most, after slow commits or pauses between writes. Neither was measured.
After such a power cut a lock was still lost if its file had any new bytes or over 64 KiB. A start now goes by [what a holder has seen](../holders-read-sets.md), and not by times.
A write is still set aside if the flag in the bytes happened to reach the disk, or if the files' clock is over 2 s ahead.

**Failed attempts.** Keeping the lock only on an empty or unchanged file lost it in the first test: the journal had the write's size, and the file had zeros.

**Second reader.** A random holder wrote, cut and replaced six files, and compared them with a model, through power cuts and kills, with the root on the server's disk and on another. No run read a wrong byte.
Some got [a false error](power-cut-bars-a-holders-own-file.md).
