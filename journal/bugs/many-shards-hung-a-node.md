# Very many shards hung a node

**How it showed.** A new site of one node and 32,768 shards had not started after 150 s.

**Found by.** An outside tester of failover.

**Cause.** At each election, four places built the status of every shard to find one.

**Fix.** `Store::find_status` looks one up.

**Test.** None in the suite, since only speed would show it. The tester's script now starts that site and runs a program.

**Cost.** None.

**Failed attempts.** None.
