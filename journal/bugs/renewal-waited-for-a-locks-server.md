# A renewal waited for the server of a file lock

**How it showed.** A program held a lease of 4 s on a ledger, and a file lock on a storage server that was then stopped for 10 s. It renewed with 3 s left, and the healthy ledger gave `ENOLCK`.

**Found by.** A tester of the core.

**Cause.** A renewal counted as a write elsewhere, so its system call first waited for the storage server to confirm the lock. It was not yet a call, so the node sent no [notice](../notices-of-renewals.md) of it.

**Still open.** The script `renewal-behind-a-storage-server-loses-the-lease` is expected to fail. Its other trigger, buffered writes with no lock, is fixed.

**Failed attempts.** In cf2bea4c a renewal needed no file lock, and the script passed. But a process that had lost a file lock could then renew its leases until it was killed, and **locks** says that it has no further effect. We took that out again, since no fix may weaken a promise.

While the lock's server is away, the node cannot tell whether the lock is lost. So whatever keeps the lease then breaks **locks** in some run. That goes for a notice that is sent ahead of a guarded renewal too, which was dropped on paper.
