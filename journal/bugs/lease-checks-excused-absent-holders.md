# The checks of leases excused holders that were gone

**How it showed.** By reading. Once the checkers allowed for [waiting renewals](../notices-of-renewals.md), the lab let a lease last for as long as its holder was paused or cut off with a renewal unanswered.
It also excused a holder that died in a short stall for all the time until its next life. The simulator counted a renewal for ever if it had reached the server on a link that then ended.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** A life's running time includes its pauses, and neither excuse had an end.

**Fix.** The lab leaves out the times for which the holder's node was paused or cut off, unless the server stood still too, and ends a stall's excuse with the stall. The simulator ends its excuse with the link.

**Test.** `WaitingRenewals`. The stricter checks found no fault of the product.

**Cost.** None. The simulator still excuses a fenced life's notices, which `HeldRenewal.OfALifeThatHasBeenReplacedKeepsNothing` covers.

**Failed attempts.** None.
