# Under `--clock wall`, an outage used up calls' timeouts

**How it showed.** `dequeue(timeout=20)` ended after 3 s of running and 21 s away. So did the deadline of `perdure_collect`, and `status()` counted the outage both as running and as away.

**Found by.** Outside testers of the client libraries and of the record.

**Cause.** The running time of `perdure.h` was the monotonic clock, which jumps under that option. The libraries timed a dequeue by that clock too.

**Fix.** `status()` and `perdure_collect` leave the time away out, and a dequeue is timed by `status()`.

**Test.** `test_running_time_leaves_out_an_outage_that_the_clocks_count`.

**Cost.** A process of release 0.3.0 with that option sees its running time go back once, by its outages, at its first resume under this release.

**Failed attempts.** None.
