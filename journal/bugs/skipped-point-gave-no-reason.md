# An upgrade whose points were all skipped gave no reason

**How it showed.** A program held a job that it had paid for at each upgrade point, beside a second thread. No such point counts, which is right. But `upgrade --timeout` said that it "reached no upgrade point",
as it does of a program that has none.

**Found by** the outside check, once it had that manner of relay again (`upgrade_amid_a_job`).

**Cause.** The node gave a reason only for a program that stood at its point.

**Fix.** It remembers that the last point was skipped, and the command says so, both while it waits and when it gives up. That is no part of a checkpoint or the log.

**Test.** `test_a_point_does_not_count_while_another_thread_acts_on_the_takers_job`, and that kind in `tests/check/test_traced.py`.
