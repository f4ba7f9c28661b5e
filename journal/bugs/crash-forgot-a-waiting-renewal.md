# A crash forgot a renewal that had been waiting

**How it showed.** In a `storm` on two shared cores, about 100 of 700 holders lost a lease that they had renewed in time. In the one case that was read, the renewal had waited for 2 s when the power was cut, and its holder was back 6 s after the server.

**Found by.** The lab's list of lost leases. That this is the cause of that case is inferred, since the record does not show notices.

**Cause.** A waiting renewal's extension was saved only once the old term had run out. A crash before that left the holder only the rest of the old term in which to come back.

**Fix.** The extension is also saved once the renewal has waited for 250 ms, whenever it adds a quarter of the term.

**Test.** `HeldRenewal.KeepsItThroughACrashOfBothServerAndHolder`. The storm was not run again.

**Cost.** A slow renewal costs one more write for each quarter of a term that it waits.

**Failed attempts.** None.
