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

## Freezes of under a second

**How it showed.** As above: five stops of 0.7 s ended a lease of 1 s that was renewed every 0.4 s. **Found by** the second reader, and again by a tester of the core.

**Cause.** A short gap may be a busy machine's, so the watch ignored it.

**Fix.** The watch looks every 50 ms, and tells a stop from a wait for a core: a stop cuts its sleep short, or adds a voluntary context switch.
After a stop, a gap of over 200 ms is left out. Linux is not told of a virtual machine's pause, so that still takes a second.

**Test.** `FreezeWatch.SeesAStopOfUnderASecond` failed before, and passed 4,800 times after. The tester's script passes.

**Failed attempt.** The count of context switches alone missed 1 stop in 240, probably one that came as the sleep began.

**Cost.** Twenty wake-ups a second for each server. A call that comes while the watch is over 200 ms late waits for it.

**Second reader.** Ran the tester's script again, and it passed. On a machine with four times as much work as cores, eight leases of 2 s that nobody renewed ended within 2.06 s.
