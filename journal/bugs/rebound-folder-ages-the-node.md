# A rebound folder made a restored node look old

**How it showed.** A site of one node was restored, and its pinned servers were put back and rebound. The node restarted before they had, and refused
its own folder as an old copy.

**Found by.** An outside tester of the data's fixes.

**Cause.** Servers' folders had begun to copy the count of the node's starts. A rebind gave a folder to the new site, and left the original's count in
it.

**Fix.** A server's count names its site. At first the rebind rewrote the count, which that made needless.

**Test.** `test_a_rebound_folder_does_not_make_the_restored_node_look_old`.

**Cost.** None.

**Failed attempts.** None.
