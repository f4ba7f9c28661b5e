# Hearing that it was a spare made a node drop its damaged log's blobs

**How it showed.** From reading `NodeStore::tend_damaged_files`, and then in the simulator. A node started with an unreadable log while the other members of its shard were down. It deleted that shard's blobs, which may be the last copies. No release has this.

**Cause.** Such a node keeps the blobs that it finds until every shard that it has heard of is refilled. A dormant spare needs no refilling, so one report of such a role was enough.
Once an erasure was due, the damaged log went too, which a later start might have read.

**Fix.** A node that has heard only of such roles dials every other. It is in order once, for 3 s, fewer than three are away. Otherwise it keeps both for 10 minutes, unless its disk is full.

**Wrong at first.** It always waited for the 10 minutes, so a purge could leave a trace for that long.

**Left as it is.** Once a node has been refilled with one shard, it still drops the blobs of another whose peers it has yet to hear from.

**Test.** `MemberAndSpare.ItKeepsADamagedLogsBlobsThoughItHearsFirstThatItIsASpare`, which failed before, and its neighbour for the erasure.
