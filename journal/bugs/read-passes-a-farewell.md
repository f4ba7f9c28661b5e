# A read in flight let an upgrade's new program meet the old one's lease

**How it showed.** The new program started a read, and at once asked for a lease on another handle. It got `EAGAIN`, since the old program still held that.

**Found by.** A tester of the runtime's core. It came with [the wait for a quorum before a read](woken-owner-reads-the-original.md).

**Cause.** That wait and the wait for a farewell shared one hold on a server's route. The second found the route held and did nothing, and the end of the first released both.

**Fix.** The gate keeps a hold for each reason.

**Test.** `AHeldRouteLetsNothingOutUntilEachHoldIsReleased`, which cannot be built against the old gate. The tester's case, five upgrades beside a stalled ledger, failed before and passes now.

**Cost.** None seen.

**Failed attempts.** None.

**Second reader.** Read the gate's holds, and ran the finder's case again, which passed. No route stayed held in several hundred upgrades beside a stalled or killed queue server, on one node. Several nodes were not tried.

Another upgraded such a program on sites of several nodes, amid kills, cuts, power cuts and changes of members. Its lease was never refused, and every process ran to its end.
By reading, a read that joins an earlier one's wait for a quorum leaves with it, though that question was asked before the read began. That was not tried.
