# A lost file lock fails its process's other threads

**Found by.** The outside check of release 0.3.1, with seed 26751, on two sites.

**How it showed.** During `node_disks_fail_in_sync`, a worker's locking thread got `EIO`. Within 25 ms of that, so did other threads: for a lease, an open file and a rename.
The workers expect no error there, so two of them went on with a wrong idea of a file or a folder. That probably explains the 136 later reports of `refusals` and `handles`, which were all about those two.

**Cause.** While a process holds a lock, [all its calls carry the fencing token](../../docs/design/files.md#file-locks). That the lock was lost is inferred from the locking thread's error.

The check's lock was on another server than the failed calls. Those failed too, since each thread's write was guarded by that lock.

**Fix.** Perdure cannot tell which threads work under a lock. So [a lock now has no term, and its loss ends the whole process](../locks-have-no-term.md).
That also ends three related bugs: such a holder still printed, its polling helper's change landed, and its logging thread was refused for good.

**Test.** `lost-lock-fails-an-unrelated-thread`, `holder-that-lost-its-lock-still-prints`, `polling-helper-outlasts-a-lost-lock` and `log-thread-is-refused-after-a-lost-lock` in `tests/fixed_issues`,
and `tests/e2e/test_work_under_lost_locks.py`. The outside check's lapsers keep a term of 1 s, beside workers with none.
