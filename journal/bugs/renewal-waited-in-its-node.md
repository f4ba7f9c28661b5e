# A renewal waited in its node until the lease had ended

**How it showed.** A ledger's disk stalled for 12 s, and the holder's neighbours had used the node's credit. A renewal that was made with 5 s left gave `ENOLCK`. By reading, so did one behind a read or a blocking call on its own handle.

**Found by.** A tester of release 0.4.0.

**Cause.** The server judged a renewal by its arrival, and this one had not been sent.

**Fix.** The node sends notices of it: see [the design](../notices-of-renewals.md).

**Test.** `StalledLeases.ARenewalThatWaitsForCreditCounts`, `HeldRenewal`, and the script `renewal-waits-for-credit`.

**Cost.** See [the design](../notices-of-renewals.md).

**Failed attempts.** None.
