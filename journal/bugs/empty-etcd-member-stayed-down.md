# An empty member of etcd died at its start, and stayed down

**How it showed.** Four of five members were restarted together soon after their founding, three of them with empty or damaged folders. One died with "member has already been bootstrapped".
The other four founded a cluster, and that one stayed down until the next `perdure up`. It happened once in about 50 rounds of such faults.

**Cause.** An empty member takes itself for a late founder if one member lists it as never having run. etcd then asks the others, and refuses if one knows better.
The likely source of the wrong list is a member that was still replaying its log, which was not confirmed.

**Fix.** The keeper starts such a member again after a second, and it asks afresh. To ask every member first would leave the same race, as one may finish its replay in between.

**Test.** `test_an_empty_member_that_was_taken_for_a_founder_by_mistake_asks_again`.
