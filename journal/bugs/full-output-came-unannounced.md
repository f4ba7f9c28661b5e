# A healthy site was about to fail every job

**How it showed.** A fleet kept all its output, as is the default. At 96% of `disk` the site had no problem. At the limit each restart took a job, did it, failed in `print`, and set it aside.

**Found by.** A tester of release 0.4.0.

**Cause.** Nothing was reported until a write had been refused.

**Fix.** A process that has not ended and is past 90% of its limit is the problem `output-filling`. The default stays, since any other would drop output that nobody has agreed to lose.

**Test.** `test_a_process_near_its_limit_is_a_problem_until_it_has_room` and `full-output-sets-every-job-aside`.

**Cost.** None.

**Failed attempts.** None.
