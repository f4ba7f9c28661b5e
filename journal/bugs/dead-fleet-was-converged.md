# A fleet whose workers were dead was converged and healthy

**How it showed.** With `restart = "no"`, or its restarts used up, a fleet with no worker running was `converged`, and `status` and the dashboard said that the site was healthy. A member that could not open its published port counted as sound too.
A process that had failed for the third time with `--restart-limit 2` was no crash loop.

**Found by.** A tester of release 0.4.0.

**Cause.** A shard's report did not tell a failed exit from a finished one, and the test for a crash loop left out the failure that had just ended the process.

**Fix.** Such members make the fleet `degraded`. The dead ones are the urgent problem `workers-dead`, and one without its port is stuck.

**Test.** `test_a_fleet_whose_workers_are_dead_is_degraded_and_a_problem`, `test_a_member_without_its_published_port_is_stuck_and_its_fleet_degraded`, `test_a_crash_loop_is_a_problem_until`, `dead-fleet-is-converged` and `third-failure-is-no-crash-loop`.

**Cost.** A process without its port still stays on its node. To hand its shard on would move every other process of the shard, to a machine where the port may be taken too.

**Failed attempts.** None.
