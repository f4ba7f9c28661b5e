# etcd stayed without a quorum after two bad disks

**Found by.** The outside check of release 0.3.1, with seed 26751, on a host whose load was over 100.

**How it showed.** `perdure drain node-0` gave no answer in three tries of 30 s. Processes and failovers went on.
No coordinator had been elected for the last two minutes of the run, through a restart of the whole site. The disks of etcd's three members had these faults:

| Time | Fault |
|---|---|
| 0 s | etcd-0 came back with no data, was removed, and was added again |
| 171 s | etcd-2's machine was restarted in `old_while_down`, probably with an old disk. It logged no new admission |
| 219 s | etcd-1 came back with no data, and waited to hear from the others from then on |

**Cause.** Not known. etcd-0 and etcd-2 should have been a quorum. Either etcd-0 was still a learner (`site/etcd/promotion.cc`), or etcd-2 had not got over its disk.
The logs show neither, and the disks were gone when the run ended.

**Reproduced later** in two ways, which may not be that run's. A member with a damaged database died at each start and was never rebuilt, so one more bad disk was fatal.
And two empty members waited for ever beside one that ran.

**Fix.** A member that dies of its data sets it aside. So does one whose cluster cannot regain a quorum, while enough parts are there to found another ([the design](../etcd-without-a-quorum.md)).
That also covers both guesses above: a learner is no voter, and an old disk lists other IDs. `drain` gives up after 20 s, and says that etcd has no quorum.

**Tests.** `test_a_member_with_a_damaged_database_is_rebuilt_so_another_may_be_emptied` and the four after it in `tests/e2e/test_etcd.py`, and `models/etcd_quorum.pml`.
