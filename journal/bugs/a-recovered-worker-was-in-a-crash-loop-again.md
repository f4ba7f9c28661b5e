# A recovered worker was in a crash loop again after each crash

**How it showed.** A worker failed three times, and then waited for over a minute. After a crash of its node, `status` had the urgent problem `crash-loop` for another minute, which pages.
Its next failure also counted as the fourth in a row, towards its limit of restarts.

**Found by.** A second reader, aiming at false problems.

**Cause.** A process that only waits logs no running time. The node made up for that with the age of the present life, which a resume sets back.

**Fix.** A process that has been restarted after a failure logs its sleep, as one with a timer does. That costs its shard a shared record every 2 s.

**Tests.** `test_a_worker_that_has_left_a_crash_loop_and_only_waits_stays_out_of_it_after_a_crash`. It failed before.
