# A ledger that was short of CPU paid after a lease's term

**How it showed.** Ledgers at a low priority on a busy core accepted transfers up to 3.3 s after the term.

**Found by.** An outside tester who ran random faults.

**Cause.** The freeze watch read the clock, and then its time waited for a core. A wait between the two was taken off one gap, and counted as a freeze in the next.

**Fix.** It reads the wait before and after the clock, until the two agree.

**Test.** `FreezeWatch.CountsAWaitForACoreOnlyWithAClockThatHasSeenIt`.

**Cost.** One more read of `schedstat` every 50 ms.

**Failed attempts.** None.
