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

**Still open.** It was not reproduced, has no test, and no fix was tried.
