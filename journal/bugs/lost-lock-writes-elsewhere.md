# A holder that had lost its lock still wrote to another server

**How it showed.** Two processes added to a counter on one mount, under a lock on another server's. The first was paused
past its term. Once resumed, it overwrote the second's update, and both reported success.

**Found by.** The review of release 0.1.0.

**Cause.** Only calls to the lock's own server carried the token.

**Fix.** After a resume, a change on any other mount, a write through the client library and a TCP connection to the
outside first ask each lock's server whether the lock still stands. If not, they fail with `EIO` until the lock is
closed or unlocked. A holder that runs on, cut off from the lock's server, asks too: a renewal now names the lease's token, and such a change
goes ahead unasked only within three quarters of a term from when that renewal was sent. The stub starts no calls by itself while a lock is held.

**Test.** `tests/e2e/test_lost_locks.py`.

**Cost.** A log entry for each such change under a lock, and a round trip after a resume or before the first renewal. Neither was measured. Such
changes wait once the lock's server has been away for most of a term, since that looks the same as being cut off. A call that had started before the loss is not fenced.

**Failed attempts.** None.

**Second reader.** Paused a holder just after its grant, and no update was lost. Paused while its `flock` was in flight,
it took the old grant for a confirmation and lost an update on another server. The fence also refused Python's return of
a dequeued message, which was then lost.
Another cut a holder off from its lock's server for 6 s, with a term of 2 s. Its enqueues stopped within about a second, and went
on once the link was back. Nobody took the lock meanwhile. With no fault, enqueues and connections worked under a lock on a
removed file or folder, and beside threads that locked and unlocked.
