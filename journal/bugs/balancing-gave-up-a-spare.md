# A shard gave up a spare when that became a member

**How it showed.** On six racks, one came back from a long outage and was given its replicas back. Two racks were lost just after one of those moves, and the shard had no owner.

**Found by.** An outside tester of the store.

**Cause.** A member had to leave before it could be a spare. With six racks the leaver is the only candidate, so the shard had one spare until the coordinator's next round, and one counts for nothing.

**Fix.** The leaver becomes a spare in the same change. It keeps its log and its proof until it is released, so it is ready at once. An owner that becomes a spare hands the shard over.
The leaver also stays awake until the last step is committed. If the owner is lost with that step, the others still count it as a member. This rule comes from reading: its test also passes without it.

**Test.** `SparesInSixRacks.NoShardGivesOneUpWhenARackGetsItsReplicasBack` failed before. `SwappedSpare.*` loses two nodes at each step, and two tests of `Spares` cover the owner and the lost step.
The model has three searches with `SWAPS=1`. The tester's script passes.

**Cost.** None.

**Failed attempts.** None.
