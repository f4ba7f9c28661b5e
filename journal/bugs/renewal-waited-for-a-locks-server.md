# A renewal waited for the server of a file lock

**How it showed.** A program held a lease of 4 s on a ledger, and a file lock on a storage server that was then stopped for 10 s. It renewed with 3 s left, and the healthy ledger gave `ENOLCK`.

**Found by.** A tester of the core.

**Cause.** A renewal counted as a write elsewhere, so its system call first waited for the storage server to confirm the lock. It was not yet a call, so the node sent no [notice](../notices-of-renewals.md) of it.

**Fix.** A renewal needs no file lock, and carries no guard. It changes nothing that a lock could protect, and each write under the lease is still checked. Logs of earlier releases replay under a quirk.

**Test.** `Renewals.DoNotWaitForALocksServerAsOtherWritesDo`, and the script `renewal-behind-a-storage-server-loses-the-lease`.

**Cost.** A process that has lost a file lock can still renew its leases until it is killed. A lock holder's renewal saves a round trip. A renewal that `perdure_start` is given together with a write still waits with that write.

**Failed attempts.** None.
