# A rebind took an old copy while a better one was away

**How it showed.** The members had only an old copy of a storage server, and a node that was stopped had the current one. `server rebind` gave up 1,296 of 1,303 records, and said so only afterwards.

**Found by.** A developer, by reading.

**Cause.** A silent node was a reason to stop only if no copy had been found at all. A member that took over 10 s to answer would have been passed over too.

**Fix.** A copy that lacks the end of the log is taken only once every node has answered. Otherwise the command fails, and names the node.

**Test.** `test_a_rebind_takes_no_old_copy_while_a_node_is_away_that_may_have_all` failed before.

**Cost.** A node that is gone for good must first be started empty, or taken out of site.toml. After an accepted loss, a copy that has all of the remaining log still needs no silent node's answer.

**Failed attempts.** None.
