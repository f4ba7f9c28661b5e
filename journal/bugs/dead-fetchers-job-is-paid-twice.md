# A job that a dead child had passed to its parent returned

**How it showed.** A child took a job, wrote it to a pipe, and crashed. Its parent paid, and so did the next worker.

**Found by.** A tester who checked clients' records against the promises.

**Cause.** A taker's ancestors were never taken for its helpers, since most only wait for it.

**Fix.** They are, if the taker has written to a pipe or a socket since the take, other than as standard error. The job is then set aside.

**Test.** `test_a_job_that_a_dead_child_has_passed_to_its_parent_is_set_aside`.

**Cost.** A child whose parent only collects its output has its job set aside too.

**Failed attempts.** None. To count every parent was rejected, since no job of a worker under a shell would get a second delivery.

**Through a file or shared memory.** No system call need show that. So if the image has a private file, or the dying child has shared memory, its job is [kept](job-paid-after-its-queue-closed.md) for its parent:
a change sets it aside, and the parent's end or next take returns it. `test_a_dead_childs_job_follows_a_parent_that_may_have_read_it` failed before. Such a parent that only idles now holds the job.

**Any private file stranded the job.** That was a regression: a parent's unrelated temporary file kept a dead child's job from other workers. Now only a change that the taker or its descendants made to a private file since the take counts, and not as standard error
(`test_a_file_that_a_dead_child_has_not_written_does_not_hold_its_job`). Each system call compares one counter for it. Shared memory still counts unseen, since no call shows a store.

**Told by a tool.** An outside tester of the clients had the taker's own child print the job. A descendant's write now counts if it goes to a socket, or to a pipe that one of the taker's ancestors can read. So do `sendfile` and `splice`, which have no test.
The cases with `os.system` of the first test show it.
