# The grace that dequeues share ignored their server's return

**How it showed.** It was not seen in a run. A node's takes and dequeues share 30 s of grace for each outage. If the server returned just before their end, and had yet to answer anything, all of them timed out together, however young.

**Found by.** Reading [the earlier fix](dequeues-time-out-after-a-long-outage.md).

**Cause.** Only an answer began the grace again.

**Fix.** So does the announcement of a new incarnation, except for a call that is being cancelled. That keeps a take and its cancel within 30 s when a server keeps restarting.

**Test.** `ReplicatedTimeouts.ADequeueHasItsOwnGraceOnceItsServerHasReturned`.

**Cost.** None known. Each call is still put off by at most 30 s, as promised, so the oldest can time out just after the return.

**Failed attempts.** None.
