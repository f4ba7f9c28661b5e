# A slow commit lengthened every lease of its server

**How it showed.** Two lab runs of `rack-gone` with replicated servers broke P13: "plan-99 call 632 (transfer on ledger-0, handle 25) was accepted under lease 1799426922755777, which had ended".
One was at `box` while empty machines were seeded, and one at `tiny` on an overloaded machine. Neither record was kept, so that this is their cause is inferred.

**Cause.** A server's running time stood still once its replies had waited 250 ms for its shard. That is meant for a shard without a quorum, but a busy one reaches it too.
The lab's planners let leases lapse on purpose and go on using them, so 100 ms that a server leaves out can show.

**Fix.** A wait of under 2 s counts. So does any wait of a replicated server whose shard still confirms it, which takes no disk: with every disk 150 ms slower, commits took over 2 s, and P13 broke 26 times.
[Later](#outages-that-no-fault-caused) every wait came to count.

**Wrong at first.** We stopped the time after 250 ms, and gave it back if the wait ended within 2 s. That jump shortened a lease that was granted during the wait.
`tests/check` broke `leases` and `lease-term` on `5945d7d0` with seed 515237, and held its other 73 promises: a lease was granted again 0.17 s too soon, while its holder still trusted it.
`ALeaseThatIsGrantedDuringASlowCommitHasItsWholeTerm` has the case.

**Test.** What is now `NoWaitForTheShardLengthensALease`, which failed before. On a running site at `tiny`, half the nodes were stopped for 420 ms, 30 times.
By the two ledgers' audit tables, the old build left out about 180 ms on eight occasions, and the new one gave back all that it had left out. The checker passed both runs.

**Set aside.** The first guess was a stall of 8 s, from a term of 12 s and a renewal every 4 s. Stopping a whole lab for 13 s did give the same message, which proved nothing.

## Outages that no fault caused

**How it showed.** [Two overloaded runs](../runs/separate-hosts-0.3.0.md#site-light) broke P13 431 and 14 times. All that were kept are leases that lasted past their terms.
In the first, the shards of all seven ledgers that we followed were short of a quorum for seconds. In the second all 14 were on one ledger, which ran on under one owner that found a peer silent twice.
The audit tables were not kept, so the causes are from the code.

**Causes.** A server cannot tell a shard that takes 2 s from one that is away, and it stopped its running time for both. It also took a wait of over a second for a core to be a freeze.

**Fix.** No wait for the shard stops running time. Only standing leases, which nodes renew for file locks, are extended by an outage. The freeze watch subtracts its thread's wait for a core, which Linux counts.

**Cost.** A holder whose calls wait for a whole term loses its lease, and is told so, unless [one of them is a renewal](../renewals-in-a-stall.md). That is what a term in real time means. A virtual machine's pause of over a second still counts as its server's downtime.

**Not chosen.** A higher threshold only moves the case. Extending just the leases of holders whose replies are held still accepts changes after the term.

**Tests.** `NoWaitForTheShardLengthensALease` and `HeldReplies.LengthenNoLease`, which both asked for the opposite before, and `TakesNoWaitForACoreForAFreeze`.
