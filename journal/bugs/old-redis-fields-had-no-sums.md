# Fields that an old release had stored in Redis never got a checksum

**How it showed.** A message from 0.3.0 could rot for as long as it stayed in its queue, and was then delivered.

**Found by.** A reading of the known limits.

**Cause.** A field got its sum only when it was written.

**Fix.** At each start, a hash that has more fields than sums is read once, and the missing sums are stored with the first commit.

**Test.** `DamagedRedis.AFieldOfAnOldReleaseGetsItsSumAtTheNextStart`.

**Cost.** Two `HLEN` for each hash at a start.

**Failed attempts.** None.

**What has no fix.** Damage from before that start gets a sum too, since nothing is left to compare it with. A damaged index in PostgreSQL leaves rows out before any checksum of ours is read, so only its own `data_checksums` can find that.
