# The successor of a site's only node was refused as an old copy

**How it showed.** A site of one node had been restarted a few times. It got a second node, and the first was retired and removed. Every `up` then failed, and advised giving data up.

**Found by.** An outside tester of the operator's commands.

**Cause.** [The servers' copy of the count of starts](lone-node-restored-with-control.md) named the site but not the node, so it was held against whichever node was the only one.

**Fix.** It names the node too. No release has written the older name.

**Test.** `test_a_site_moves_from_its_only_node_to_another` now restarts the first node three times, and failed so before.

**Cost.** None.
