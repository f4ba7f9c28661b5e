# A quarantined node was no spare

**How it showed.** A tester of release 0.4.0 let one node of six crash until it was quarantined, and then took two other racks away. Four racks ran, and yet some shards had no quorum.

**Cause.** The quarantine replaced the node by one of each shard's spares. The choice of spares kept a sick node for want of another, but never named one. On six racks there is no other, so those shards were left with one spare, which counts for nothing.

**Fix.** A node that can write and has room is named as a last resort, even if it is sick. It gives way once a healthy node can be had.

**Test.** `Balancing.AQuarantinedNodeIsASpareWhereThereIsNoOther`, and the script `quarantine-gives-up-the-spares`.

**Cost.** None. A spare is sent nothing until it is needed.
