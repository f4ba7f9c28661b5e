# Writes were refused under a limit that no longer held

**How it showed.** A process was paused, given a higher `--disk` and resumed, and its next write gave `EDQUOT`. So did a fast writer with `--keep-output 4MiB --disk 16MiB`, which should never reach that limit.

**Found by.** A tester of release 0.4.0.

**Cause.** New limits and expiries reached a running program only at the node's tick, every 250 ms.

**Fix.** A write that lacks room first takes up the retention, inside its own step. The log has the expiries and then the limit, so a replay comes to the same answer. A life also follows its retention as soon as it has caught up.

**Test.** `test_a_fast_writer_drops_old_bytes_before_it_is_refused_and_its_replay_agrees`, `test_a_limit_that_is_raised_in_a_pause_holds_for_the_next_write`, `raised-disk-limit-comes-too-late` and `burst-of-output-outruns-its-retention`.

**Cost.** Each refused write adds a small entry to the log.

**Failed attempts.** To follow the retention only at the resume was rejected on paper. It is an input, which waits until the life has settled, and the program may write before that.
