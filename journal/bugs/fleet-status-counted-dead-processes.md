# `fleet status` counted the processes of a dead node

**How it showed.** For up to 10 s after a node had died with its shards, the fleet was `converged` with all running.

**Found by.** A tester of release 0.4.0.

**Cause.** A command was answered from the same recent reports that move a rollout on.

**Fix.** It gets only the reports that came in its own round.

**Test.** `test_status_does_not_count_the_processes_of_a_node_that_has_died`, and `fleet-status-counts-dead-processes`.

**Cost.** A shard that takes over 2 s to answer makes the fleet `unknown`.

**Failed attempts.** None.
