# A failed read at a start repeated an append

**How it showed.** One `EIO` from a read of an attribute, at the first start after a power cut, made a pinned storage server append the same bytes a second time.
Other single failures made it serve an unfinished copy, attach a mount to its folder's successor, make a handle stale for good, or report an edit that had landed as unknown.

**Found by.** A reading of the code after [the first fix of this kind](failed-lookup-passed-for-an-absence.md), which named three places. A sweep of a start's lookups, listings and reads of attributes then showed the five effects above.

**Cause.** A start judges by evidence, and a missing file or attribute is evidence too. Dozens of places took any failure for that. A missing marker means "never tried", a missing tag means "go by times", and a missing sign means "no lock is on loan".

**Fix.** `files/sound_reads.h` notes a fault where the read is made. The check of the root, the search for open files in a copy, the verdicts and the redo each fail if one has been noted, and nothing is changed after it.
The markers, the sign of a loan, the custodian's name and the search for a handle's file return the error. The checks that also run while the server is up take the safe side: a folder that cannot be read counts as changed, and a disk as old.

**Test.** `FailedRead.*`, of which five failed, and `LockLoans.ASignThatCannotBeOpenedMayBeOnLoan`.

**Cost.** A folder that can never be read keeps the server down while a change of names in it is unanswered, as it already did for an edit. It also keeps a copy from starting.

**Options that were not taken.** Returning an error from each of those places would have changed most of the start's signatures, and the next such place would bring the bug back.
Failing the start for any failed read would let one bad sector in a user's file, or a dead disk below the root, keep the whole server down. So reads of bytes, the read sets and the mount points keep their own rules.
