# One `mkdir` had two effects

**How it showed.** The storage server was killed after a `mkdir`, `symlink`, create or `link`, and before its reply. Another program moved the entry away, and
the next start made it again.

**Found by.** A tester of the store and the servers, who tried to break [the fix for look-alike changes](bug-look-alike-changes.md).

**Cause.** A redo asked only whether the entry was there now.

**Fix.** Each change of names is noted in `traces` as soon as it is made. If the folder's cache has lasted since, a redo does not make it again, and the
caller gets `EIO` with an unknown effect.

**Test.** `LookAlike.AChangeThatAnotherProgramHasUndoneIsNotMadeAgain`, which failed without the fix.

**Cost.** One unsynced write for each change of names; not measured. It does not cover a kill between the change and its note, nor a power cut, after
which a change that was undone looks like one that was lost.

**Failed attempts.** None.

**Second reader.** Nobody has tried to break it yet.
