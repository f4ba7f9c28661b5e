# `restart --failed` ran a job that had since succeeded

**How it showed.** Two commands ran side by side. One restarted a failed job, which paid and exited with 0. The slower one then ran it again, and it paid twice.

**Found by.** A tester of release 0.4.0.

**Cause.** The command judged the exit status, and its request named only the process's origin, which a restart keeps.

**Fix.** The request now names the run that was judged, and the node skips the restart if the name has another.

**Test.** `test_a_restart_skips_a_process_that_has_run_again_since_it_was_judged`, and the script `restart-failed-reruns-a-finished-job`.

**Cost.** None.

**Failed attempts.** None.
