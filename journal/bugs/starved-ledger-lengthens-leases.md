# A ledger that was short of CPU paid after a lease's term

**How it showed.** Ledgers at a low priority on a busy core accepted transfers up to 3.3 s after the term.

**Found by.** An outside tester who ran random faults.

**Cause.** The freeze watch read the clock, and then its time waited for a core. A wait between the two was taken off one gap, and counted as a freeze in the next.

**Fix.** It reads the wait before and after the clock, until the two agree.

**Test.** `FreezeWatch.CountsAWaitForACoreOnlyWithAClockThatHasSeenIt`.

**Cost.** One more read of `schedstat` every 50 ms.

**Failed attempts.** None.

## A wait for a lock

**How it showed.** In [random faults under load](../runs/random-faults-under-load.md), a ledger left 0.77 s out of its running time with no fault, and a lease outlasted its term. **Found by** the lab's checker.

**Cause.** The watch takes any sleep of its thread but its own for a stop. It shared a mutex with the threads that ask for the total, so it slept whenever one of those lost its core in there.
That this was the run's cause is inferred.

**Fix.** The thread takes no lock, allocates nothing, and opens `schedstat` once.

**Test.** `FreezeWatch.TakesNoWaitForAStarvedThreadForAFreeze` counted 12 false freezes in 16 rounds before.

**Cost.** One descriptor. A page fault of that thread that takes over 200 ms would still pass for a stop.
