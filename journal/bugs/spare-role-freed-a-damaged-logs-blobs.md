# Hearing of one shard made a node drop its damaged log's blobs of the others

**How it showed.** From reading `NodeStore::tend_damaged_files`, and then in the simulator. A node started with an unreadable log while the other members of its shard were down. It deleted that shard's blobs, which may be the last copies.

**Cause.** Such a node keeps the blobs that it finds until every shard that it has heard of is refilled. A dormant spare needs no refilling, so one report of such a role was enough. So was being refilled with any one shard.
Once an erasure was due, the damaged log went too, which a later start might have read.

**Fix.** A node keeps both until it knows every shard of the site, or has reached every node that is not retired for 3 s. Time alone never frees them. The price is that an erasure on that node waits while another node is away.

**Wrong at first.** The first fix covered only nodes that knew of nothing but spares. It also let two nodes be away, though the fellow that answers may have lost its log too, and gave up after 10 minutes.

**Left as it is.** A full disk still frees both at once, or the node could not be refilled.

**Tests.** `MemberAndSpare.*` and `MemberOfTwo.*`. Those that keep blobs failed before. A dropped blob stays readable until its space is reused, so `MemberOfTwo` writes others first.
