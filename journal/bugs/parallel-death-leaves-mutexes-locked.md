# A dead worker's second robust mutex stayed locked

**How it showed.** With `--parallel`, a child died with two robust mutexes while its parent polled the newer. The older stayed locked in 127
of 200 rounds.

**Found by.** A tester of the core.

**Cause.** The kernel marked a mutex as dead, and only then read its link. By then the parent had put it on its own list.

**Fix.** It reads the link first, as Linux does.

**Test.** `test_a_dead_worker_gives_up_all_its_robust_mutexes`.

**Cost.** None.

**Failed attempts.** None.
