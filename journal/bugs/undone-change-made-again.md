# One `mkdir` had two effects

**How it showed.** The storage server was killed after a `mkdir`, `symlink`, create or `link`, and before its reply. Another program moved the entry away, and
the next start made it again.

**Found by.** A tester of the store and the servers, who tried to break [the fix for look-alike changes](look-alike-changes.md).

**Cause.** A redo asked only whether the entry was there now.

**Fix.** Each change of names is noted in `traces` as soon as it is made. If the folder's cache has lasted since, a redo does not make it again. A new entry
is also noted just before, with its folder's time of change. If the server died between the two notes and that time has changed, the caller gets `EIO`
with an unknown effect.

A power cut or a new mount namespace voids those notes, and the change was then still made again. Now the intent holds the times of its folder and its file. If both have
moved on, and the batch's earlier changes do not account for that, the caller gets `EIO` too. A start syncs its verdicts before its redo changes any time.

**Test.** `LookAlike.AChangeThatAnotherProgramHasUndoneIsNotMadeAgain` and `NorOneThatTheServerDiedInMaking`, `ANewEntryThatWasTakenAwayAfterAPowerCutIsNotMadeAgain`
and `EqualChange.IsNotMadeAgainIfItWasUndoneAfterAPowerCut`, which failed without the fix. `ButOtherWorkInItsFolderDoesNotStopItsRedo` guards against false errors, and fails for each kind if the folder's time alone raises the doubt.

**Cost.** Up to two unsynced writes for each change of names; not measured. A new entry that a power cut took looks like one that was undone if another program has
changed its folder before the start, and so gets `EIO`. One that is undone within a second, before the cut, is still made again if an earlier change of its batch was in that folder: an error
there would fail calls that only a power cut had touched.

**Failed attempts.** The note afterwards was not enough: a kill takes effect as the system call returns. Dropped on paper: a synced hidden name for every new file would leave no doubt,
but a program that empties a spool would take those drafts.

**Second reader.** A tester of the clients ran a spool's consumer through 1,355 kills, and found that: 16 entries came twice.
A tester of the files got no false `EIO` from the rule for power cuts in [168 starts in a new mount namespace](equal-removal-taken-for-own.md), nor from a batch that died between a folder's draft and its name.
