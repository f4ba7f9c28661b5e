# A slow commit lengthened every lease of its server

**How it showed.** Two lab runs of `rack-gone` with replicated servers broke P13: "plan-99 call 632 (transfer on ledger-0, handle 25) was accepted under lease 1799426922755777, which had ended".
One was at `box` while empty machines were seeded, and one at `tiny` on an overloaded machine. Neither record was kept, so that this is their cause is inferred.

**Cause.** A server's running time stood still once its replies had waited 250 ms for its shard. That is meant for a shard without a quorum, but a busy one reaches it too.
The lab's planners let leases lapse on purpose and go on using them, so 100 ms that a server leaves out can show.

**Fix.** A wait of under 2 s counts. So does any wait of a replicated server whose shard still confirms it, which takes no disk: with every disk 150 ms slower, commits took over 2 s, and P13 broke 26 times.
A pinned server's longer wait still lengthens leases, as does a server that gets no CPU for over 1 s.

**Wrong at first.** We stopped the time after 250 ms, and gave it back if the wait ended within 2 s. That jump shortened a lease that was granted during the wait.
`tests/check` broke `leases` and `lease-term` on `5945d7d0` with seed 515237, and held its other 73 promises: a lease was granted again 0.17 s too soon, while its holder still trusted it.
`ALeaseThatIsGrantedDuringASlowCommitHasItsWholeTerm` has the case.

**Test.** `ASlowCommitLengthensNoLeaseButAnOutageOfTheShardDoes`, which failed before. On a running site at `tiny`, half the nodes were stopped for 420 ms, 30 times.
By the two ledgers' audit tables, the old build left out about 180 ms on eight occasions, and the new one gave back all that it had left out. The checker passed both runs.

**Set aside.** The first guess was a stall of 8 s, from a term of 12 s and a renewal every 4 s. Stopping a whole lab for 13 s did give the same message, which proved nothing.

**Open: outages that no fault caused.** [An overloaded run](unfinished-replay-taken-for-loss.md) broke P13 431 times. Of the 20 violations that were kept, 19 are late uses of 8 leases, and one is a late refusal.
None is a grant within another's term. The shards of all seven ledgers that we followed were short of a quorum again and again, at times for seconds under one owner.
A server's running time then stands still, as documented. The checker excuses that only during recorded faults in two racks, and we left that rule as it is.
That this is the cause is inferred: the audit tables were not kept, and one message covered both a lease past its term and one that had been released or granted again.
Those are now "after its term" and "which was not held". The second would be a fault of the server. We found no way to it: a name is granted only once its old token is erased, and P6 held, so all answers came from one history.
