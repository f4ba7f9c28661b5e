# A holder that waits in a stalled call loses its lease

**How it showed.** A program's one thread made transfers and renewed a lease of 5 s after each. The ledger's disk hung for 8 s during a transfer, so no renewal was made, and the lease ended.

**Found by.** The lab's restarts at full size, and then the script `stall-before-a-renewal-ends-a-lease`.

**Cause.** The term counts the server's waits for its disk, and only a renewal keeps a lease.

**Not fixed.** Take two holders that make the same calls up to the stalled transfer. One will renew after it. The other never renews, and relies on **leases** to have its calls refused, and its rivals admitted, one term after its last renewal.
Server and node see the same of both until the transfer is answered, and by then the term is over. To keep the first one's lease is to keep the second one's.

**Failed attempts.** To leave stalls out of the term [broke P13 in the lab](slow-commits-lengthened-leases.md).
A second trial let any call that waits in the server's queue count as a renewal of its process's leases. `StalledLeases.AHolderThatDoesNotRenewGainsNothing` then failed, since a transfer was accepted 20 s after its lease's term.
The script failed too, probably because its transfer was in the hung batch and no longer in the queue.

A third attempt (9f8d84ae) ended the lease on time, but let a late renewal bring it back. The holder had to have been waiting at that server when the term ran out, no rival could have taken the name, and no call could have been refused under the token.
The script passed, and so did every test in `StalledLeases`. But three tests of `CallsUnderRandomFaults` reported P13, at seeds 10 and 177, since a call was then accepted under a lease whose term had been over.
It also failed wherever the lease mattered: if a rival asked during the stall, or the stalled call was under the lease, the holder lost it as before (`BlockedHolder` in that commit). In the case that it did mend, the program can simply acquire the lease again. So it was taken out.

**What helps.** A renewal from a second thread, or one that is started without waiting, [keeps the lease through any stall](../notices-of-renewals.md), and now [through a crash in one](../testaments.md). The script's control does that.
