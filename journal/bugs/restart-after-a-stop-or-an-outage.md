# A job was restarted after SIGTERM, or more often than its limit

**How it showed.** A script left a worker running and gave 1. SIGTERM ended the job, and `--restart on-failure` started it again.
With `--clock wall --restart-limit 1`, an outage of 61 s gave a program a third run.

**Found by.** A tester who checked clients' records against the promises.

**Cause.** The policy saw only how the first process had ended. And it took the length of a run from a clock that counts outages.

**Fix.** An operator's SIGTERM, SIGINT or SIGHUP to the remaining processes counts as the signal of the end. The last checkpoint has the time away, which the policy leaves out.

**Test.** `test_no_restart_follows_a_sigterm_to_what_a_failed_script_has_left_running` and `test_an_outage_does_not_make_a_short_run_a_healthy_one`. Both failed before.

**Cost.** None.

**Failed attempts.** None.
