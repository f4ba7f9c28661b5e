# `drain` passed a rack that the site could not spare

**How it showed.** A repeated `drain` gave status 0 though another node had died since, and stopping the rack left no
quorum. In a site of three racks, one restart of another node stopped its shards until the drained rack was back.

**Found by.** The review of release 0.1.0.

**Cause.** Only nodes that were not yet drained were checked. And a restarted replica needs the word of two others,
which a shard of three members with one dark cannot give.

**Fix.** Every `drain` checks all the nodes that it names. One that would leave a shard two replicas is refused,
unless `--yes` is given. The proof against old disks is unchanged.

**Test.** `test_a_repeated_drain_is_checked_as_the_first_was` and
`test_one_of_three_racks_is_drained_only_with_consent`, which both failed before.

**Cost.** Scripts that drain one of three racks need `--yes`. The same standstill follows if one of three racks is
lost and another node restarts.

**Second reader.** Read the change. With five racks, a drain of a second one was refused, before and after etcd was
wiped. Three racks were not tried.
