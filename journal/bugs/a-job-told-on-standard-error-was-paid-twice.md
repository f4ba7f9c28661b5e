# A job that a child named on standard error was paid twice

**How it showed.** A child took a job, named it on standard error, which was a pipe to its parent, and exited with 0. The job returned at once, the parent paid, and a second worker paid again. `mkdir /tmp/job-17` did the same.

**Found by.** A tester of release 0.4.0.

**Cause.** Writes to descriptor 2 never counted as passing a job on, so that a failed taker's last words would not set its job aside. The check for files in `/tmp` counted no folders.

**Fix.** Such a write counts once the child exits with 0. Folders count as files do.

**Test.** `test_a_child_may_pass_its_job_on_by_standard_error_or_a_folder`.

**Cost.** The job of a child that logs to a pipe and exits with 0, but without an `ack`, is set aside.

**Failed attempts.** To keep the job taken after any such write was dropped unbuilt. Each crash under a supervisor that collects standard error would then strand its job, or set it aside at the next `take`.

**Still open.** The case of a child that fails [was fixed later](failed-childs-job-was-paid-twice.md). A dead child's job stays taken while a parent that shares its memory lives (`shared-memory-strands-a-dead-childs-job`). Nothing shows whether that memory was written and wiped, and to set the job aside at once would end its return when the parent ends.
