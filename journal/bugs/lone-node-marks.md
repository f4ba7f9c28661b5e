# The count of an only node's starts refused sound folders, and believed a foreign one

**How it showed.** A site that had moved from its only node to another did not start again. An emptied node did not start, so
`shard accept-loss` could not be given. Another site's folder with more starts was believed, its program paid on this site's
ledger, and the right folder was then refused.

**Found by.** Two testers, and a case of the review of 0.1.0.

**Cause.** The count in the control store's folder named no site, and no other node or emptied folder ever took it over.

**Fix.** Both folders also hold a random mark, which is now [the site's ID](../site-id.md), and a mismatch is refused. Each node has its own count in `control/NODE`, whether or not it has others.
A folder that has missed a start is refused in a site of one node. In any other its store starts, but is believed for no shard's only member.
The start of an old or empty folder is counted only once it is refilled, so that the right disk can return.

**Test.** `test_a_site_moves_from_its_only_node_to_another`, `test_an_only_node_that_is_empty_waits_for_its_disk_or_an_accepted_loss`,
`test_an_only_node_is_refused_with_another_sites_folder`, `test_a_copy_from_a_time_with_other_nodes_is_not_believed_alone`.

**Cost.** Two syncs of a folder at each start of every node, and more at its first. A node that cannot write beside site.toml warns, and has no count.
A foreign folder is not noticed at the first start after release 0.1.0. A refill is counted up to a second late.

**Failed attempts.** At first a node that had others only took the count over. So a copy that was made in that time was believed once the node was the only one.

**Second reader.** Unpacked a backup over a folder that had started empty, and it was believed, since the highest of its two
counts was taken. Now the lowest is: `test_an_old_copy_is_refused_though_it_is_unpacked_over_a_folder_that_has_started`.
With the count for each node, an only node was refused a copy that had missed one start, and took the current folder back. No sound folder was refused
in moves, growth or rolling upgrades from 0.1.0. A backup from 0.1.0 has no count: unpacked over a folder that had started empty, it was refused only
because its log then looked damaged.
