# After a power cut a lock's holder was refused its own file

**How it showed.** A holder wrote a file just before a power cut, and got `EIO` when it next replaced it. It came with [the keeping of times](bug-redo-makes-a-stale-target-fresh.md).

**Found by.** A second reader.

**Cause.** The redo gave the file back the time of its last write. That is later than the last commit, so it lay in the lock's gap.

**Fix.** A time that a redo gives back is recorded like one that a caller has set.

**Test.** `PowerCut.ThatTimeDoesNotBarAHolderFromItsOwnFile` failed on all six kinds of disk without the fix. A shell script under `flock` on a site failed before it, and passed with it.

**Cost.** One row for each such file, until the gaps end.

**Failed attempts.** None.

**Second reader.** None yet.
