# A job that a dead child had passed to its parent returned

**How it showed.** A child took a job, wrote it to a pipe, and crashed. Its parent paid, and so did the next worker.

**Found by.** A tester who checked clients' records against the promises.

**Cause.** A taker's ancestors were never taken for its helpers, since most only wait for it.

**Fix.** They are, if the taker has written to a pipe or a socket since the take, other than as standard error. The job is then set aside.

**Test.** `test_a_job_that_a_dead_child_has_passed_to_its_parent_is_set_aside`.

**Cost.** A child whose parent only collects its output has its job set aside too. One that passes a job up through a file or shared memory is still not seen.

**Failed attempts.** None. To count every parent was rejected, since no job of a worker under a shell would get a second delivery.
