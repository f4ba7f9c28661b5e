# A short timeout fired before its server was asked

**How it showed.** A pinned ledger took 1.2 s for a sync. About half of the transfers with a timeout of 1 s timed out, although it answered pings.

**Found by.** A tester of release 0.4.0.

**Cause.** A pinned server got the grace of a slow one only if it had spoken since the call, and the first ping left after 0.5 to 1.5 s. By reading, a read that the server took in slices got no grace either, since it counted as worked through.

**Fix.** The node asks first, and waits for the answer: see [the design](../asking-before-a-timeout.md). A read that a server in touch has yet to finish gets the 30 s.

**Test.** `PinnedTimeouts`, and the script `short-timeout-fires-at-a-slow-pinned-server`.

**Cost.** A timeout of under a second is late at the start of a silence.

**Failed attempts.** None.
