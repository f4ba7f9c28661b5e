# A closed file stayed locked

**How it showed.** A job closed its locked file, or waited for `flock FILE true`, and told another program to go on. That one's `LOCK_NB` failed in about 77 of 100 rounds.

**Found by.** A tester of release 0.4.0.

**Cause.** `sys_close` waited for releases while it still held the file, and so before its own had begun. No other way of closing waited at all, but for `munmap`.

**Fix.** Each release has a number. A system call that has begun one returns only once it is over, and an exit is announced only then. See [the design](../releases.md).

**Test.** `Releases/LockedFile`, with three kinds of lock and seven ways to close, and `closed-file-stays-locked`.

**Cost.** The last close of a file that has been locked takes one round trip, which the next call to that server used to wait for.

**Failed attempts.** At first every exit waited, even for a commit that was stuck. A supervisor that had killed the child for just that reason would then hang in `wait`, and `test_a_killed_holders_file_lock_waits_for_its_commit` forbids it.
