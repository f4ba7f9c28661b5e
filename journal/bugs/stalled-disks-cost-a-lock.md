# Stalled disks cost running holders their locks

**How it showed.** Two of four disks stalled for 42 s. Two of ten holders lost their locks to waiting rivals.

**Found by.** An outside tester of the promises.

**Cause.** Locks were extended only while the shard did not answer a question, which needs no disk. A renewal's reply was held, and the node sent no second one.

**Fix.** No one commit uses up more than a quarter of a standing lease's term, or 2 s if that is more.

**Test.** `QueueFailover.AStalledCommitUsesUpOnlyAPartOfAStandingLease`.

**Cost.** On such disks a dead holder's lock lasts for up to five commits.

**Failed attempts.** None was built. Leaving out the whole of each slow commit would keep a dead holder's lock for as long as the disks stay slow.
