# A full batch ended leases that had been renewed in time

**How it showed.** Forty holders each sent 20 calls and a renewal while the server's disk stalled for three terms. All of those arrived within the term, but some of the holders got `ENOLCK`.

**Cause.** [Timely renewals](../renewals-in-a-stall.md) and the calls before them had to fit into the first batch after the stall, which takes 512 calls or 1 MiB for all holders together.
The other leases were then ended. So was one whose renewal followed a call that had to wait for a commit.

**Fix.** Such a batch ends there, and the next goes on with the renewals. Until they are done, no other call runs, and a lease ends only as of a renewal's arrival.
Only calls that arrived before a lease's end go first, so the others wait for a bounded time.

**Not chosen.** A batch with no limit could pass the size of a record in the volume's log.

**Test.** `StalledLeases.NoneIsLostBecauseOtherHoldersCallsFillTheBatch`.

**Second reader.** A reading found no way to keep a dead lease or to run a call twice. Each batch sorts the waiting renewals again and ends leases as of each one's arrival, so a late renewal revives nothing.
A renewal by another process, or behind a parked call, leaves the loop, and the lease then ends in that batch.
A lease with no renewal can outlast its term by these batches, but the only calls that run meanwhile arrived before its end.
The bound on the others' wait holds for one stall. If the holders' own calls take more than a term to work off, their next renewals go first again. That was not run.
