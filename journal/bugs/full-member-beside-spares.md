# Writes got `ENOSPC` though the spares had room

**How it showed.** On six racks, one member of a shard was away and another's disk was full. Two members and both spares had room.

**Cause.** Spares were called in by who answers, and a full member answers.

**Fix.** They are also called when no quorum of members has room, and a quorum with the spares has. The mark is a fifth of the disk or 320 MiB, just above where servers begin to refuse writes.

The fear had been that a nearly full site would copy every shard twice more. So both spares must have twice that mark. If they fill up all the same, they are let go, and are not called for room again until they have twice as much as then, or the members have had room in between.
When spares are called plays no part in safety, and `models/shard_log.pml` leaves it free.

**Tests.** `SparesWithRoom`, and the script `full-member-fails-writes-beside-spares`.
