# A disk from a shard's time with one member was believed

**Symptom.** A site grew from one node, and that node was later restored from an early backup. It owned its shards at once, without
the records since. The folder of another, one-node site likewise ran that site's programs.

**Found by.** The review of release 0.1.0.

**Cause.** A lone member has nobody to ask for a proof, and did not wait to hear whether it still was one.

**Fix.** It reports to every node in site.toml, and waits until each has answered with a report or with "no replica". If one knows of later members,
it copies their log and is proven by them, or else goes on waiting. A member that has only learned of its shard from a peer waits too. `shard accept-loss` ends any such wait.

**Tests.** `GrownShard.*`, of which four failed before, and `TheDiskOfAOneNodeSiteOwnsNothing`. `models/only_member.pml` has the rule, and breaks without any of its parts.

**Cost.** Availability. Such a shard does not restart while any listed node is away: after `accept-loss`, after a retirement, in a site of several nodes
on one machine, or while added nodes are not yet running. `shard list` names the node, and says to start it or take it out of site.toml. One new message, which 0.1.0 ignores.
A node of 0.1.0 counts as having answered once it has sent anything.

**Failed attempts.** A fixed wait delayed sound restarts for nothing. A wait of up to 2 s for each node's first packet believed the disk if the others were away, and
also if one was up and had yet to sync its first batch, since its reports come only after that.

**Second reader.** Moved a site from its only node to another and back, emptied the retired node, grew the site and accepted a loss, and killed every
part after each step. It went on within a second each time with whole output, also when 0.1.0 had made the first move. Two runs of 150 s added,
retired and emptied nodes under load through 83 faults, and lost nothing. No old disk was tried while its peers were away.
