# Shards that are made afresh beside surviving servers are fenced

**How it showed.** Every node's folder and the control store were deleted, and the servers and the name service kept theirs. `up` made new shards and said that the site was ready.
Each new process that called a server was lost every 2 s, with "the shard has a newer owner", and `status` said healthy. That was so in 4 runs of 4, and in release 0.1.0.

**Found by.** A tester of the core promises.

**Cause.** `Coordinator::make_plan` takes a site with no plan and no used shard for a new one, although the name service has bindings. The new ballots start at 1, below the servers' fences.

**Fix.** A coordinator founds a site only if no name is bound and every names replica says that its folder is new. Otherwise the shards wait for their
disks or for `shard accept-loss`, whose ballots come from the clock. [The site's ID](../site-id.md) has the options.

**Test.** `test_shards_are_not_founded_again_under_bound_names`.
