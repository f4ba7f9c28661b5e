# A lost file lock fails its process's other threads

**Found by.** The outside check of release 0.3.1, with seed 26751, on two sites.

**How it showed.** During `node_disks_fail_in_sync`, a worker's locking thread got `EIO`. Within 25 ms of that, so did other threads: for a lease, an open file and a rename.
The workers expect no error there, so two of them went on with a wrong idea of a file or a folder. That probably explains the 136 later reports of `refusals` and `handles`, which were all about those two.

**Cause.** While a process holds a lock, [all its calls carry the fencing token](../../docs/design/locks.md). That the lock was lost is inferred from the locking thread's error.

**Still open.** No fix was tried. Perdure cannot always tell which threads work under a lock, so sparing the others could let a holder's change land.

**Test.** `lost-lock-fails-an-unrelated-thread` is expected to fail.
