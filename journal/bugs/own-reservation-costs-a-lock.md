# A plain kill gave a lock's holder `EIO` on its own file

**How it showed.** The storage server was killed as it reserved room for a holder's write. After the restart that write was refused, since "another program" had
changed the file. None had.

**Found by.** A tester of the operator's tools.

**Cause.** `fallocate` gives the file a new time, which the server sets back only afterwards.

**Fix.** `traces` notes a reservation under a lock while it lasts. A start that finds the note sets the time back, if the size is the same and the time is within 5 ms of the note.

**Test.** `Reservation.IsNotTakenForAnotherProgramsWrite`. It failed without the fix in its first form, which left the call by an exception.

**Cost.** Two unsynced writes for each reservation under a lock; not measured. A program's own `fallocate` is not covered.

**Failed attempts.** None.

**Second reader.** Read the fix, and killed the server 410 times under four holders. One write then failed with `EIO`. Which cause
that had was not established.
After [a mend to the redo](redo-passes-a-lost-lock.md), no call failed in 276 kills, which is too few to show that it is gone.
