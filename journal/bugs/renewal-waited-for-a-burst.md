# A lease's renewal waited for another server's buffered writes

**How it showed.** By reading. If a storage server went down while one thread had writes buffered, another thread's `renew` did not leave the process, so a lease on a running ledger could expire.

**Found by.** Review of the known issue that such writes hold up all threads.

**Cause.** Every call that the outside could notice waits for those writes, and a renewal counted as one.

**Fix.** A renewal, and the reading of the running time before it, no longer wait. That a lease lasts tells nobody that a write was made. A release still waits.

**Test.** `EarlyWrites.ALeaseIsRenewedMeanwhileButNotReleased`.

**Cost.** None.

**Failed attempts.** None.
