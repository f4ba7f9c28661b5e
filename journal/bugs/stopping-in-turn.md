# The last machines to stop took no checkpoints

**How it showed.** `down` on four machines in turn gave 0 each time. Programs with `--parallel` on the last two went back to their previous checkpoints.

**Found by.** A tester of the operator's tools.

**Cause.** Once two machines are off, no shard has a quorum to save anything.

**Fix.** The `down` that takes a shard's quorum first checkpoints its processes, wherever they run (`site/stranded.h`). It also warns if a node loses shards while it takes
its last checkpoints, as can happen when several machines are stopped at once.

**Test.** `test_the_stop_that_takes_the_quorum_checkpoints_the_other_nodes_processes`. The warning has none.

**Cost.** A `down` of some nodes asks all the others, which takes 1 s if one is dark. Its own processes stand still meanwhile.

**Failed attempts.** Having the other nodes stop their processes was dropped unbuilt, since it would resume those of sound shards too.
