# A shard went back to the node that gave it up

**How it showed.** A node passed on a volume shard whose copy it had not flushed for 10 s. It got the shard back 3.5 s later, and stalled again.

**Found by.** The lab at full size.

**Cause.** The new owner was short of CPU time, and such a node sent shards home without asking why they had left.

**Fix.** A node that hands a shard over unasked is spared it for two minutes. A shard that goes home in a hurry needs a home that is clearly better off.

**Test.** `AShardDoesNotGoStraightBackToANodeThatGaveItUp`.

**What remains.** A new coordinator does not inherit that memory.
