# A release that exits with 0 passed its canary

**How it showed.** Under `restart = "always"`, a program that only printed its usage was rolled out, and became the fallback.

**Found by.** A tester of release 0.4.0.

**Cause.** The upgrade took an exit with 0 for a passed watch, and the fleet saw neither a failure nor a pending member until the restart.

**Fix.** A member's specification says that it must keep running. `ending_of` judges a run for restarts, upgrades, fleets and `status` alike.

**Test.** `test_a_release_that_exits_with_0_fails_if_it_is_always_restarted`, and `release-that-exits-with-0-passes-its-canary`.

**Cost.** None.

**Failed attempts.** None.
