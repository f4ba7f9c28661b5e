# A disk from a shard's time with one member was believed

**Symptom.** A site grew from one node, and that node was later restored from an early backup. It owned its shards at once, without
the records since. The folder of another, one-node site likewise ran that site's programs.

**Found by.** The review of release 0.1.0.

**Cause.** A lone member has nobody to ask for a proof, and did not wait to hear whether it still was one.

**Fix.** It first dials the site's other nodes, and waits up to 2 s for their reports. If some are members, it copies their log and is proven
by them. It goes on waiting while one is of another site. A fixed wait was tried first, and delayed sound restarts and `accept-loss` for nothing.

**Tests.** `ADiskFromWhenItHadOneMemberCatchesUp`, `TheDiskOfAOneNodeSiteOwnsNothing`.

**Cost.** Such a shard starts 2 s later while some node is away.

**Still open.** If all the other members are away or cut off at that start, the disk is believed. Waiting for every listed node would close that,
but would stop a site at each restart after `accept-loss`, or while nodes that were just added are not yet running.

Nor can a shard go on by itself from one sound log and three damaged ones: a commit needs only three of the four, so the sound one may lack it.

**Second reader.** Read only.
