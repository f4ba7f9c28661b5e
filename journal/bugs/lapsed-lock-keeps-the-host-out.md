# An expired lock kept the host's programs out

**How it showed.** `flock` on the server's host waited for as long as the holder was paused or parked.

**Found by.** The author of the locks, as a limit.

**Cause.** A lease is revoked only when somebody wants its lock, and the server did not see the host's waiters.

**Fix.** While a holder's lease has lapsed, the server reads the waiters in `/proc/locks`, and revokes it if one conflicts with its locks.

**Test.** `test_a_waiter_of_the_host_takes_an_expired_lock`.

**Cost.** One read of that file at each round of chores, while a lease has lapsed.

**Failed attempts.** None was built. A program that only tries, as SQLite does, leaves no trace. Letting go at every lapse would let it in, but make every long pause a gap. `lapsed-lock-keeps-a-polling-host-out` shows what is left.
Both remaining options would break the promise that a holder with no rival loses nothing. A gap kills a holder if any file that it has read has changed. To revoke the lease when anybody opens the file would let a backup kill it.
