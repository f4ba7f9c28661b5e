# A frozen server ended the leases of running holders

**How it showed.** A ledger and a storage server were stopped by a signal for longer than a term. When they woke, a holder that had never stopped
renewing had lost its lease and its file lock.

**Found by.** The review of release 0.1.0.

**Cause.** Running time was the monotonic clock, which goes on during a freeze.

**Fix.** `FreezeWatch` is a thread that looks at the clock four times a second. A gap of over a second is left out of running time.

**Tests.** `FreezeWatch.SeesAStopOfItsProcess`, `FrozenServer.CountsNoneOfTheFreezeTowardsALeasesTerm`.

**Cost.** One thread for each server. A dead holder's lease lasts longer by the freeze.

**Not chosen.** Capping what any gap between batches adds would also lengthen leases on a slow or stalled disk, which P13 forbids. So such a stall still counts.

**Second reader.** Froze a ledger and a storage server for 3, 6 and 40 s, under terms of 1 or 2 s. The holder kept its lease and
lock. Freezes of 0.8 s, which are too short to be left out, ended a lease of 1 s.
