# A second lock hid a lost one

**How it showed.** A `flock` was granted, and revoked before its paused caller read the answer. At the resume another thread locked another file, under a new lease. The first thread then paid while a rival had its lock.

**Found by.** An outside tester of the core. A random run of theirs with three threads also doubled one entry of 112,463.

**Cause.** Calls to the lock's own server carried the oldest token. Checks for other servers used the token of the first file that was ever locked.

**Fix.** All use the oldest.

**Test.** `LostLocks.ANewerLeaseDoesNotHideAnOlderOne`.

**Cost.** None.

**Failed attempts.** None.
