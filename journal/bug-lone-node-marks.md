# The count of an only node's starts refused sound folders, and believed a foreign one

**How it showed.** A site that had moved from its only node to another did not start again. An emptied node did not start, so
`shard accept-loss` could not be given. Another site's folder with more starts was believed, its program paid on this site's
ledger, and the right folder was then refused.

**Found by.** Two testers, and a case of the review of 0.1.0.

**Cause.** The count in the control store's folder named no site, and no other node or emptied folder ever took it over.

**Fix.** Both folders also hold a random mark, and a mismatch is refused. A node that has others takes both over. So does an
empty one, whose starts are not counted, so that its disk can return.

**Test.** `test_a_site_moves_from_its_only_node_to_another`, `test_an_only_node_that_is_empty_waits_for_its_disk_or_an_accepted_loss`,
`test_an_only_node_is_refused_with_another_sites_folder`.

**Cost.** Two more syncs at a lone node's first start. A copy that was made while the site had several nodes is not noticed
at the first start with one, nor is a foreign folder at the first start after release 0.1.0.

**Failed attempts.** None.

**Second reader.** Unpacked a backup over a folder that had started empty, and it was believed, since the highest of its two
counts was taken. Now the lowest is: `test_an_old_copy_is_refused_though_it_is_unpacked_over_a_folder_that_has_started`.
