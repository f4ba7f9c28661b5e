# A job that a parent read from a failed child's errors was paid twice

**How it showed.** A child took a job, named it on standard error, which was a pipe to its parent, and exited with 3. The job returned at once, the parent paid for it, and a second worker paid again.

**Found by.** A tester of the fix for [children that exit with 0](a-job-told-on-standard-error-was-paid-twice.md).

**Cause.** A failed child's standard error counted for nothing, so that a supervisor which collects it could try the job again.

**Fix.** The job stays taken, as the parent's. A side effect then sets it aside. It returns when the parent ends, and also when the process goes back to that queue, which is what a supervisor's next child does. A count of the queue shows it as waiting.

**Test.** The script `failed-childs-job-is-paid-twice`, and `test_a_supervisor_that_collects_errors_tries_a_failed_job_again`.

**Cost.** A supervisor that writes the errors to a server or a mount before it tries again has the job set aside. Its system calls are those of the parent that pays. Other processes get the job only once the supervisor has ended or gone back to the queue.

**Failed attempts.** To look for the job's body in the errors was dropped on paper, since a child may print it in any form.

**What stays.** Errors that go to a file in `/tmp` still count for nothing, since a dead worker's log would otherwise strand its job. A parent that first takes from the queue again, and only then acts on what the failed child said, can still repeat the job. To set it aside at that take would end the retries of every supervisor that collects errors.
