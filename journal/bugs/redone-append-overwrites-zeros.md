# A redone append overwrote the host's record

**How it showed.** The power failed during an append of the binary record (7, 500). The host then appended (7, 0), and the start wrote (7, 500) over it.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** The redo takes any zero for a lost byte. After a write by the host, the start doubted only equal bytes or a prefix.

**Fix.** It doubts whatever the redo would take for its own, by the same function.

**Test.** `LookAlike.AnothersRecordWithZerosIsNotTakenForATornAppend`.

**Cost.** That append gives `EIO`.

**Failed attempts.** None.
