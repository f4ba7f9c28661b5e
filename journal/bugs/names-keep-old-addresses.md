# Names replicas kept to the addresses of their start

**How it showed.** After a node had moved, a server that restarted was never admitted: its shard seemed to have no owner. After replicas had been added,
a server that registered only with new ones stayed "not running" for the older nodes.

**Found by.** A tester of the store and the servers.

**Cause.** A replica read its peers and the nodes from `site.toml` once. From the nodes it learnt of new numbers, but never of a new address.

**Fix.** A replica follows `site.toml`, as a coordinator does.

**Test.** `Inquiries.ANodeThatHasMovedIsAskedAtItsNewAddress` and `Names.ReplicasFollowThoseThatAreAdded`, each of which first shows the fault with the old addresses. The tester's two
scripts failed without the fix, and passed with it.

**Cost.** One `stat` a second. Nodes and servers still keep to the replicas of their start, and need one of those to remain.

**Failed attempts.** None.

**Second reader.** Under four writers, grew a site from one replica to four, moved a machine with a node and a replica, removed a replica, and cut, garbled and removed `site.toml`
for 2 s each. Then rotated the key with a node stopped. After each step the storage server was killed twice, and was admitted again. Three of four nodes then restarted with no replica up,
and went on. No line was lost or repeated.
