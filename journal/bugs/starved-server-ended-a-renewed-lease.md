# A starved server ended a lease that had been renewed in time

**How it showed.** A ledger got no core for 10 s. A renewal that was sent with 3.5 of its 4 s left lay in its socket, and gave `ENOLCK`.

**Found by.** A tester of release 0.4.0.

**Cause.** The wait for a core counted as running time, and the renewal was dated when it was read. A batch could also end the lease before the socket was read at all.

**Fix.** A notice says when its renewal was made, and a batch that would end a lease waits for one more turn of the loop: see [the design](../notices-of-renewals.md).

**Test.** `StalledLeases.SoDoesOneThatTheServerReadsOnlyAfterTheTerm`, and the script `starved-server-ends-a-renewed-lease`.

**Cost.** One turn of the loop for each batch that may end a lease.

**Failed attempts.** None.
