# Slow disks ended every election

**How it showed.** With synced writes of 6 s on every disk, a shard got no owner.

**Found by.** A developer, while testing timeouts on slow disks.

**Cause.** A candidate gave way after a fixed 5 s with no progress, and each step of an election waits for several writes in turn.

**Fix.** It waits longer, by four times its own last write of the log, up to 25 s in all.

**Test.** `Election.SlowDisksEverywhereCostOneElection`.

**Cost.** A candidate whose disk alone is slow keeps its turn for longer.

**Failed attempts.** None.
