# One `mkdir` had two effects

**How it showed.** The storage server was killed after a `mkdir`, `symlink`, create or `link`, and before its reply. Another program moved the entry away, and
the next start made it again.

**Found by.** A tester of the store and the servers, who tried to break [the fix for look-alike changes](bug-look-alike-changes.md).

**Cause.** A redo asked only whether the entry was there now.

**Fix.** Each change of names is noted in `traces` as soon as it is made. If the folder's cache has lasted since, a redo does not make it again. A new entry
is also noted just before, with its folder's time of change. If the server died between the two notes and that time has changed, the caller gets `EIO`
with an unknown effect.

**Test.** `LookAlike.AChangeThatAnotherProgramHasUndoneIsNotMadeAgain` and `NorOneThatTheServerDiedInMaking`, which failed without the fix.

**Cost.** Up to two unsynced writes for each change of names; not measured. After a power cut, a change that was undone still looks like one that was lost.

**Failed attempts.** The note afterwards was not enough: a kill takes effect as the system call returns.

**Second reader.** A tester of the clients ran a spool's consumer through 1,355 kills, and found that: 16 entries came twice.
