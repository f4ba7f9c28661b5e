# A node dropped its damaged log's blobs without evidence

**How it showed.** From reading `NodeStore::tend_damaged_files`, and then in the simulator. A node started with an unreadable log, and deleted blobs that were the last copies.

**Cause.** It went by signs that it had heard enough: a role as a spare, one shard refilled, a link to every node. None says that anybody has the data. And a full disk freed everything at once, so that the node could be refilled.
A blob also went if the node began to copy an entry that named it, and then lost its source.

**Fix.** The node asks every other for its replicas, and the blobs that their logs name. It drops nothing until whole replicas that meet every quorum of every shard have answered, and then only blobs that none named.
Dropping a named blob would gain nothing, as the refill needs its space again. On a full disk the damaged files then go too, but for the series' record, which makes the next start keep the remaining blobs.

**Cost.** While any shard of the site lacks such answers, that node neither erases nor frees the space. One node that is away no longer holds it up.

**Wrong at first.** Two earlier fixes each added a better sign, and kept the full disk as an exception.

**Tests.** `DamagedAndFull.*`, `MemberAndSpare.*`, `MemberOfTwo.*`, `SmallDisks.ABlobOfADamagedLog*`, and `models/damaged_log.pml`.
