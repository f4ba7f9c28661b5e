# The replay barrier held the holders of leases for up to 6 s

**How it showed.** Living holders lost their leases in restarts of a site at full size. A process that had finished its replay waited for its neighbours, and renewed nothing meanwhile. How many of those losses were the barrier's is not known.

**Found by.** Reading, after the lab's runs at full size.

**Cause.** The barrier did not know which processes hold leases.

**Fix.** A process's image keeps the shortest term that it has been granted, and it waits for an eighth of that. It is restored first, and [waits longer only for other holders](../after-a-restart.md#changes).

**Test.** `TenReplays.TheHolderOfALeaseWaitsForOnlyAnEighthOfItsTerm` and `Calls.AnImageKeepsTheShortestTermOfTheLeasesThatWereGranted`.

**Cost.** Holders of terms under 48 s may go live while others still replay, which slows those. That was not measured. An image of an earlier release names no term, so its first resume waits as before.

**Failed attempts.** None. Letting holders pass at once would switch the barrier off where every process has a lease, and the slower replays would then lose theirs.
