# The loss of the home shard left a hidden fleet

**How it showed.** After `accept-loss`, a file with no count was applied again. The fleet showed `converged` at 1, while ten processes on other shards ran the old release, and outlasted `fleet rm`.

**Found by.** A tester of release 0.4.0.

**Cause.** A plan went only to the shards that could have members by the counts that the home shard knew of.

**Fix.** A new fleet, and any fleet after an accepted loss of the home shard or an `apply` with no change, asks every shard until all have answered that nothing is left to stop. A rollout waits only for the shards within its count.

**Test.** `AFleetThatFollowsALostOneReachesEveryShard`, `lost-home-shard-leaves-a-hidden-fleet` and `home-shard-that-went-back-hides-processes`.

**Cost.** A new fleet's first round goes to every shard, which takes at least 1.2 s for 2,400. It shows `unknown`, and `--wait` waits, until each has answered once.

**Failed attempts.** None.
