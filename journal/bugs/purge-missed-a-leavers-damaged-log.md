# A purge missed the damaged log of a node that had just left its shard

**Found by.** The store's simulator, in 1 of some 1,500 fresh seeds. It was not seen on a real site.

**How it showed.** A purged record stayed in a log that had been set aside, and in that node's file of blobs.

**Cause.** The node had learned of its shard again as a member, and was removed before it had copied anything. A replica that leaves with an empty log took itself for erased, and as a tombstone it hears of no later purge.

**Fix.** A replica that leaves before it is whole erases what its node has dropped, as a released spare does.

**Test.** `Erasure.ReachesADamagedLogWhoseNodeLeavesBeforeItHasCopiedAnything` failed before.

**Cost.** A newcomer whose change is called off before it has copied anything writes its node's logs again once.
