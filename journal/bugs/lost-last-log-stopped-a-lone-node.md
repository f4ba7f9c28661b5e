# A site's only node never started without its `last-log` file

**Found by** a review of release 0.3.0.

**How it showed.** The node refused to start if that one small file was missing or damaged, and only a backup helped.

**Cause.** The file names the newest log file. Without it, the node cannot tell whether the end of its log is gone, and it has no peer to ask.

**Fix.** Such a node keeps a second copy, `newest-log-*`, and syncs both before it acknowledges anything in a new log file. Either is enough. A node that gains peers removes the second, which would go stale.

**Test.** `LoneDamage.ToOneRecordOfTheNewestFileIsOutlivedButNotToBoth`, and the script `lost-last-log-stops-a-lone-node`.

**Cost.** One more sync for each 4 MiB of log, on a site of one node. An earlier release's folder gets the copy at its first start.

**Not built.** Going on by `shard accept-loss` would have given up the proof that nothing is lost.
