# Renewing a lease while its server stalls

**The problem.** A program renewed a lease of 5 s twice a second, and lost it when the ledger's disk stalled for 12 s. Either its renewal waited behind the stalled batch, or the renewal was in that batch and its new term was over before the reply left.

| Option | Verdict |
|---|---|
| Leave stalls out of running time | It was built once, and [broke P13](bugs/slow-commits-lengthened-leases.md): a holder that had stopped renewing kept its lease past the term |
| Run all waiting renewals before looking at the time | That revives a lease whose holder renewed it too late |
| Let callers say when they sent a renewal | An ended lease would have to come back when a caller reconnects, after others may have been told that it had ended |
| **Judge a renewal by its arrival, and begin its term when its reply leaves** | **Chosen.** A lease gains time only from a renewal that its holder made within the term |

**The rules.**

- The server notes when each call arrives. If a lease is overdue at the start of a batch, a renewal that arrived in time runs first, after the earlier calls of its process. Other leases end as of that arrival, so no call runs under a lease that was over when it came.
- A lease does not end while the reply to its renewal is held. Its term is counted again from the reply's departure, if that was 250 ms or a quarter of the term later.

So a holder that dies with a renewal in flight keeps the lease for one term after the stall, and one with none in flight gains nothing. Both are what P13 allows, since a call may take effect at any time up to its reply. The lab's checker is unchanged.

**Cost.** A pinned server ran small batches on its loop, where a stalled disk also kept it from reading its sockets. While it holds a program's lease, it now leaves every batch to its worker, which adds thread switches to each call. That was not timed. Replicated servers already run theirs without holding the loop.

**What stays.** A program that waits for some other call, and so sends no renewal for a whole term, loses its lease. So does one whose renewal waits behind a call on the same handle that the service has parked.

**Second reader.** The calls before all renewals had to fit into one batch, so [a few dozen busy holders lost their leases](bugs/full-batch-ended-renewed-leases.md). That is fixed.
The term that begins with a reply's departure is not saved until the next batch. A crash just then leaves the term that began when the renewal ran, and the token still fences the holder.

The simulator's check of P13 went by the time of a call's batch, and so failed five tests of `tests/call_sim` once these rules were in. It now also watches the server's port.
It accepts a call after the term only if a renewal arrived within the term and no sooner than that call, and it counts a renewed term from the reply's departure, or from the next batch if that is sooner.
All else is checked as before. It fails at once if the server is made to accept a renewal that arrived late.

**Second reader of that check,** by reading alone. It is as strict as before about two holders, old tokens, a lease that ends early, and one whose holder sent no timely renewal. It is looser in two ways that P13 now allows, and it does not demand the new rules. A wrong server could get away with these:

- It could keep a lease for as long again as the renewal's reply was held, even if that was under the quarter of a term for which the real server moves nothing.
- It could serve a call after the term because a timely renewal had arrived, and then never run that renewal. The check does not ask who sent the renewal either.
- It could end a lease one term after the renewal's batch, or despite a timely renewal, since `must_hold` is unchanged. The seeds only ask that some renewal has waited and been kept. `StalledLeases` and `LedgerFailover` test these rules.
- It could add a little to a term after a slow reply. The check's author planted 50 ms there, and no seed failed. The rule has no slack for that, so the likely reason is that no call fell within those 50 ms.

The joined simulation checked no upper bound on a term [until later](testaments.md#the-checks).

**Tests.** `StalledLeases`, `LedgerFailover.ARenewedTermBeginsWhenItsReplyLeaves`, and the script `stalled-disk-ends-a-renewed-lease`.
