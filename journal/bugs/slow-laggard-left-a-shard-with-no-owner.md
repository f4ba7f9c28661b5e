# A shard got no owner while a replica that it needed caught up over a slow link

**How it showed.** A node was down during a checkpoint, and came back as the shard's leader lost power. With links of 4 Mbit/s the shard had no owner after 3 minutes and 120 MB, and empty shards took up to 90 s.

**Found by.** The author of [the fix for slow links](slow-links-resent-large-messages-for-ever.md), when trying it on other transfers. No link was being dropped any more.

**Cause.** Two waits above the links counted whole things too. A replica with no leader gave its feed up after 1 s with no whole blob, in case that had been trimmed, and a candidate resigned as stuck after 5 s.
Each new start asked for another 2 MiB of the log. That queued behind the last, which was thrown away on arrival, and every shard's votes queued behind both.

**Fix.** The first wait stands still while a holder is sending blobs and the source has denied none that are awaited. A candidate's does so too, and while a link to one of its voters is clogged.
Also, a push that was 6 s old was offered, so the peer fetched it as well, which doubled the bytes. It is now offered only once its link has stopped moving.

**Test.** The suite `SlowLaggard`, and `SlowLink.LargeBlobsAreCommitted`. The real case above then took 28 s and 16 MB, in one run.

**Cost.** A candidate that is stuck for another reason resigns later while such a link stays clogged.

**Failed attempts.** The first test had one shard and too little behind its blobs, and passed without the fix.
