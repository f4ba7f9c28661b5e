# A copy of a storage server that lacked some files was served

**How it showed.** A move was cut short. `up` succeeded, and a confirmed file gave `ENOENT`.

**Found by.** An outside tester of the known issues.

**Cause.** The server kept no list of its files.

**Fix.** A clean stop records each folder's time, and how many names and bytes it has (`shared/inventory.h`). In a copy, a folder with less is refused if it has the recorded time, or the copier's own.
Any other time shows that the host changed it before the copy.

**Test.** `Root.WhoseCopyWasCutShortIsRefusedUntilThatIsFinished`. `MayLoseFilesBeforeItIsCopiedAndAfterwardsIfTheOperatorSaysSo` guards the other side.

**Cost.** A clean stop walks the tree for up to 2 s. A removal in the copy before its first start looks like a cut, as does one before a `cp -r`, and must be accepted with `touch`.
Still open: files that the host added just before a crash, the untouched folders past the walk's limits, and a cut in the very last file of a copy without times.

**Failed attempts.** None. Rejected: one digest of all names, which would refuse a whole copy after any change by the host.

## After a crash

At first a start forgot the counts, so the copy of a crashed server was still served. They now follow the server's own changes. A name leaves the count with its intent and joins it with its confirmation,
so an unanswered change cannot make a whole copy look short. The server does not see the host's removals, but it does see that a folder's time is not the one that it left, and then counts that folder again.

**Test.** `Root.SoIsSuchACopyOfAServerThatCrashed`. `AWholeCopyAfterACrashMayLackWhatTheHostOrAnUnansweredCallRemoved` guards the other side.

**Cost.** Not timed. A change of names walks its path twice more and updates a row, as does a write that makes its file longer. Counting again reads 32 names for each batch on average, and 10,000 at most.
The first start in a copy, or on an earlier release's folder, counts for up to 0.2 s.

**Failed attempts.** The root's time was first taken from the server's start, so a copy that kept the real one passed. One file with an old time was taken to prove that the copier keeps times, which refused a whole `cp -r`.
Rejected: a row for each file, which would grow with the tree and still miss the host's files.

## What the host has added

A crashed server's copy still passed if it lacked only the host's files. The server now looks at 200 folders a second, and counts those whose times have changed, and any new ones below them.
The first start in a copy also counts the original, if that is still at its path, in the folders that have not changed since the copy began.

**Test.** `Root.SoIsOneThatLacksOnlyWhatTheHostHadAdded` and `WhoseOriginalIsInReachMustHaveAllThatWasThereBeforeTheCopy`. Both failed without the fix.

**Cost.** An idle server wakes each second, and commits if the host has changed a folder. It reads 2,000 names a second on average at most. Not timed.
Still open, with no fix: a file that is added after the crash leaves no trace in a copy that lacks it, if the original is out of reach.

**Failed attempts.** Rejected: refusing each folder that has the copier's own time. An operator who adds a file to the copy leaves just that.
