# Sleepers were stopped for pages that nobody held

**How it showed.** 133 sleeping planners each got a message after a restart or their rack's loss. Up to seven were stopped at a checkpoint for lack of memory, while all together held about half of the node's.

**Cause.** A wake claims all that its process once held, so wakes are admitted until the claims fill the node. The rest of the fleet was still being restored, and each probably weighed a little more than its log said. That took the sum past the node's size.

**Fix.** A node stops nobody while the pages that are really present fit. Claims alone no longer make idle processes save and sleep early either, since giving back their claims is enough.

**Test.** `Sleepers.NoneIsStoppedOrHurriedForPagesThatAreOnlyClaimed`.
