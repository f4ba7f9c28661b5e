# An owner shed its shards because another replica's disk was slow

- **How it showed:** after a rack's loss at full size, the site handed over 1,817 shards and never settled. Most of the nodes with the highest load had idle cores and quick disks, and their load was nearly all `checkpoints`. One shed all its eleven shards within 35 s, and the wait followed each to its taker.
- **Found by:** a developer, in the logs of `rack-gone` at `site` with seed 80111.
- **Cause:** the load counted how far a quarter of a node's checkpoints were overdue, for any reason. That was meant to leave out one shard with slow members. But a node's shards mostly share their members, so one lost rack and one slow disk delayed them all. The node then also passed for a slow member, and lost replicas. The node with the slow disk was not blamed for the blobs of others.
- **Fix:** the wait is now that of checkpoints for their turn on this node, or of any node's small checkpoints for this disk.
- **Test:** `SlowDisk.CountsInTheLoadOfItsOwnNodeAndNotOfTheOwnerThatWaitsForIt`.
- **Wrong guess:** we first suspected the missing limit on the site's rate of sheds. By a rough count, ten moves a second cost only 1% of the site's CPU time, so no limit was added.
