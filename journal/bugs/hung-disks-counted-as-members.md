# A member whose disk hung still counted

**How it showed.** On six racks, two disks stopped answering while their nodes stayed up. The spares never came in, and the shard stood
still. On four, a member that was catching up kept to its ration of 32 MiB/s while another's disk hung, so calls waited 43 s.

**Found by.** Outside testers of the promises, and of the lab's random faults.

**Cause.** A replica called itself fit unless a write had failed. The watch for spares and the ration both go by that. The ration for a
wiped member did not even ask. The fetcher also forgot that a source had stalled, and so asked it first again.

**Fix.** A node whose write has been out for 5 s (15 s for blobs) is not fit. An owner resigns after twice that, and only if fit others make
a quorum, so a stall of all disks moves nothing. One test, `Election::can_others_commit`, decides whether a replica is waited for. A stalled
source keeps its last wait.

**Test.** `Spares.StandInForFollowersWhoseDisksHang`, `Spares.AMemberSucceedsAnOwnerWhoseDiskHangsWithAFollowers`,
`Spares.AnOwnerStaysWhileEveryDiskHangs` and `Refill.GoesAtFullSpeedWhenAnotherDiskHangs`.

**Cost.** A disk that stalls for over 10 s costs its node's shards a failover.

**Failed attempts.** With 5 s for blobs too, a spare on a disk of 300 KB/s became unfit during its first batch, and the owner stopped
waiting for it.
