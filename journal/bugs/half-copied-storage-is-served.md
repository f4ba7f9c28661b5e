# A copy of a storage server that lacked some files was served

**How it showed.** A move was cut short. `up` succeeded, and a confirmed file gave `ENOENT`.

**Found by.** An outside tester of the known issues.

**Cause.** The server kept no list of its files.

**Fix.** A clean stop records each folder's time, and how many names and bytes it has (`shared/inventory.h`). In a copy, a folder with less is refused if it has the recorded time, or the copier's own.
Any other time shows that the host changed it before the copy.

**Test.** `Root.WhoseCopyWasCutShortIsRefusedUntilThatIsFinished`. `MayLoseFilesBeforeItIsCopiedAndAfterwardsIfTheOperatorSaysSo` guards the other side.

**Cost.** A clean stop walks the tree for up to 2 s. A removal in the copy before its first start looks like a cut, as does one before a `cp -r`, and must be accepted with `touch`.
Still open: a copy of a server that crashed, the folders past the walk's limits, and a cut in the very last file of a copy without times.

**Failed attempts.** None. Rejected: one digest of all names, which would refuse a whole copy after any change by the host. A list that is kept current for a crash was not built: the server does not see the host's removals.
