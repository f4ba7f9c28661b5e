# Parts that site.toml lacked were hidden, or looked like an outage

**How it showed.** A live ledger vanished from `status` with a retired machine's entry. A viewer whose file lacked a node saw that node's shards as ownerless.

**Found by.** A trial of the product as a new user.

**Cause.** The list of parts, and the nodes to ask, came only from the asker's file.

**Fix.** The examiner takes further servers from the name service, and further nodes from the coordinators. It asks them too, and reports them as `unlisted`.

**Tests.** `test_a_replicated_server_that_the_file_has_lost_is_still_listed` and `test_a_node_that_a_viewers_file_lacks_is_a_difference_and_no_outage`. Both failed before.
