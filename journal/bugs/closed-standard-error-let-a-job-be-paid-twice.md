# A job was paid twice if its failed child had closed standard error

**How it showed.** A child named its job on standard error, which was a pipe to its parent. It closed that descriptor and exited with 3. The job returned, the parent paid for it, and a second worker paid again.

**Found by.** A tester of the speed work after 0.4.0.

**Cause.** [The rule for failed children](failed-childs-job-was-paid-twice.md) looked at where standard error led at the exit, and not at the write.

**Fix.** A process notes at each write whether its errors went to a file or to a channel.

**Test.** `test_a_child_may_pass_its_job_on_by_standard_error_or_a_folder`.

**Cost.** None.

**Failed attempts.** None.
