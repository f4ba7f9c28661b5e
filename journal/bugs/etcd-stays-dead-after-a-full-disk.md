# A member of etcd stayed dead after a full disk

**How it showed.** `test_etcd_waits_for_room_and_then_serves_unaided` found a part with no process, once in a run of the tests and in 4 of 300 repeats.
The member had died of "no space left on device", and was still dead a second later with 109 MiB free.

**Found by.** A run of the tests on a busy machine.

**Cause.** The keeper launched a dead member again only if the disk was still full. We infer that the member's failed start had itself freed room.

**Fix.** The keeper also goes by etcd's own message.

**Test.** `test_etcd_that_dies_for_want_of_room_returns_though_its_death_freed_some`, which failed without the fix.
The older test looked at one instant, which may now fall between a death and the next launch. It waits for every part to run, so a member that stays dead still fails it.

**A second fix.** This kernel has no quotas, so a seccomp filter stood in for one that has room for a small file but not for the log. With `ENOSPC` from `fallocate`, the member died about 20 times a second.
With `EDQUOT` it stayed dead. None of four `down`s missed it. A member now waits until it can reserve a file of its log, and the keeper knows both messages.
`test_etcd_waits_while_a_quota_has_no_room_for_its_log` failed before. No real quota was tried.

**Cost.** A start that finds no spare file of the log reserves and frees 64 MB first. Not measured.

**Failed attempts.** None.

**Second reader.** On a disk with no free inode the member was launched about 20 times a second and served once room returned, but 6 of 15 `down`s left it running.
So a member now also waits until it can make a file, and `test_etcd_waits_for_a_free_inode_too` failed without that.
The reader found the older test as strict for a member that stays dead, but no longer able to catch such a loop.

**Later reader.** A member with no or one free inode waited and served once room returned, one with two or three started, and 25 s of repeated `up` and `down` left none running.

**A second reader of the second fix.** Started a member on its own ext4 disk with 0, 5, 66, 74, 80 and 140 MiB free, with and without the spare file of its log. It served at once in seven cases, and in five it waited and served once room returned.
It never died for want of room, and left no probe behind. No real quota was tried.
