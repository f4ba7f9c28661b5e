# A folder's times could not tell a swap from work within it

**How it showed.** While the storage server was down, the host took a holder's lock, renamed an older folder into place and added a file to it. The holder then overwrote the count in that folder.
The other way round, a `cp -a` of a new file into a folder, after a crash, gave a holder `EIO` for a file that nobody had touched.

**Found by.** Second readers of [the fix for older times](old-time-passes-lock-gap.md).

**Cause.** A folder counted as renamed if its time of change was in the gap and differed from its time of modification. A new entry makes the two equal, and `cp -a` makes them differ.

**Fix.** The server records the identity of each folder, and the target of each link, that callers go through. A start compares those, and the times of such a folder no longer decide.
That also covers `ln -sfn`, which the times never showed.

**Test.** The five `HoldersWay` tests, which all failed without the fix. The two known issues' scripts now exit with 0.

**Cost.** A `readlink` and a look-up for each `open`, a row for each new folder, and a walk of up to 8,192 paths at a start that finds locks; not measured.
The old rule stays for a folder that is not recorded. There a holder has opened nothing, unless the table has overflowed, so what it overwrites it has not read.

**Failed attempts.** None was built. Dropping the old rule altogether would let a holder overwrite unread files in a swapped folder, which an existing test forbids.
Taking every unrecorded folder with a time in the gap for swapped would refuse a holder wherever the host had only added a file.

**Second reader.** A tester swapped a folder, an inner folder and a link, after a kill and after a clean stop. Each holder was refused, also after two more restarts, and a `cp -a` into its folder failed none.
Holders that had renamed, removed or relinked their own folders carried on. But a move in the same gap hid a swapped link, and after a kill a swapped folder too.
Links are now judged in a copy too. `HoldersWay.AndSoItIsInACopyOfTheServer` failed without that.

**A copy after a crash.** A copy keeps no identity and no time of change, and a crash left no notes of the files' bytes. The server now commits a digest of each file that a holder opens, or closes after writing.
The start of a copy compares those. `HoldersWay.ThroughASwappedFolderIsAnotherInACopyToo` failed without that, and `IsTheSameInACopyAfterItsOwnChanges` guards against refusing too much.
It costs two reads of 4 KiB and a row for each such call; not measured. After both a crash and a move, a holder is also refused a file that another program changed earlier, until it reads that again.

**Replaced.** All of this gave way to a check of [what a holder has seen](../holders-read-sets.md). It had left one case: in such a copy, a file of the swapped folder that the holder had never opened.
Nothing tells it from the right file. Refusing every unread file would fail each innocent holder after a move, and refusing the neighbours of a changed one would fail them after any host's write; neither was built.
A mark on each folder, in an extended attribute, was not built either: `cp -a current next` would copy it.

**Second reader.** A tester ran five holders through 66 crashes with a copy of the root. No bytes were wrong. Three calls failed with `EIO` or `ESTALE`, and at least two did without the digests.
At `84415bd` the digest's read set a file's time of access whenever a holder opened it for writing.
