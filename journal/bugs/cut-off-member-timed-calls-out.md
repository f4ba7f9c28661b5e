# A member that had been cut off timed calls out

**How it showed.** In [random faults](../runs/random-faults-under-load.md), 927 calls timed out as a cut-off node came back. Their servers were silent in a hand-over, and their shards had a quorum.

**Found by.** The lab's checker. No release has the bug.

**Cause.** A member that heard no majority for 3 s signalled that the shard's servers were down, and every node believed one such signal. But the member cannot tell whether the others are gone or it is cut off itself.
It also left the spares out, and spoke 3 s after its own start, when the others may only be slow to start.

**Fix.** Only an owner says "down". A member signals a doubt, and any member that hears a quorum denies it. A node believes a doubt that it has heard for 2 s with no denial.
Signals that waited in a dead link come all at once, so they never count. A member that has heard no quorum since it started waits 30 s.

**Test.** `ShardSignals`, which joins the real store, hosting, signals and timeouts. Three of its four cases fail if a doubt is believed at once.

**Cost.** During a partial cut, each node passes on four signals a second for each of the shard's servers, and not one. If a site starts with a shard short of a quorum, the first timeouts come 30 s late.

**Not chosen.**

| Option | Why not |
|---|---|
| A member that hears no other node says nothing | Two racks can be cut off together, or one from only some of the others |
| Believe so many members that the rest are no quorum | The last of four could never be believed, and two can be replaced by the spares |
| Only owners speak | It is the simplest, but a `take` on a shard with no quorum would end 30 s late, where 3 s are promised |
