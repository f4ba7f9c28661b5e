# A retired node's empty disk let an old ledger in

**How it showed.** A site had moved from its only node to another. The first was emptied and started again, and the names replica's `site.toml` still listed it alone. An old copy of the ledger, with a table of names as old,
was admitted, and showed 100 cents that had been paid out.

**Found by.** A reader of the name service, who asked what it does once a site's first nodes are retired.

**Cause.** If every known node had answered and none held a shard, the shard was taken not to exist yet.

**Fix.** That holds only if some node has a replica of some shard, and so knows of the others. Otherwise a server that has restarted waits, and says why.

The same steps were no fault with the retired node stopped, or running with its disk. The ledger waited and said why, and in the second case was refused once the coordinator had told that node of the other.

**Test.** `Inquiries.NorDoNodesThatHoldNoShardAtAll`, which failed without the fix.

**Cost.** If all nodes have lost their disks, a server that restarts waits until there are shards again.

**Failed attempts.** None.

**Second reader.** Emptied every node of a site with one and of one with four. The servers waited and said why, and served after `shard accept-loss`. Before the fix a balance could be read meanwhile.
A first start that was interrupted with one node missing ended once that node ran.
Another wiped the only node of a site. Its servers waited and said why. With one node of four or five wiped, or one of five being retired, a ledger's restarts were admitted.
