# Many locks used up a storage server's descriptors

**How it showed.** With 256 descriptors, the server stopped at the 218th locked file, and a neighbour could create nothing.

**Found by.** A reading of the known limits.

**Cause.** Each locked file takes a descriptor, and nothing limited them.

**Fix.** They get half of the limit. A further file gives `ENOLCK`.

**Test.** `StorageTest.LocksLeaveDescriptorsForOtherCalls`, which failed without the fix.

**Cost.** None below that half.

**Failed attempts.** None.
