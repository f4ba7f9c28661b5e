# A repair filled a disk again and again

**Found by** a tester of release 0.4.0.

**How it showed.** A rack was lost, and the only other node had less room than the servers' data needed. The coordinator rebuilt their shards there until the disk was full, called the change off, and began it again every 4 s.

**Cause.** The forecast of a disk counted only logs and blobs, and not the copies of replicated volumes. And a failure was remembered only if every member had far more room than the newcomer, which a lost member never has.

**Fix.** A volume shard's owner measures its copies every 5 s or less often, adds what it has logged since, and reports that. The forecast counts it in the shard's size and on each member's disk, for repairs, balance, quarantines and retirements alike.
A shard waits for its first measure, for up to 30 s. A newcomer whose disk has run out is remembered, and is not given that shard again for ten minutes.

**Test.** `Balancing.NorDoTheyWithTheCopiesOfServers`, `ReplicatedVolumes.TheirOwnerSaysWhatTheirCopiesTake`, and the script `repair-fills-a-disk`.

**Cost.** A walk of each owned copy's folder, which rests 200 times as long as it took, up to ten minutes. The measure is of the owner's own disk, so another file system may need more.
