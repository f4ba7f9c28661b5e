# A C program could collect a take after closing its queue

**How it showed.** The close returned the message to the queue, and `perdure_finish` then gave it to the program with no error. Two takers could have one job.

**Found by.** The fix of `prefetched-job-set-aside.md`, which closed this only in the Python library.

**Cause.** The runtime kept the take's answer as its server gave it.

**Fix.** The emulated kernel gives `EBADF` for a take whose handle has closed, before or after its answer. The log keeps the true outcome, and logs of 0.1.0 replay as they were recorded.

**Test.** `test_the_runtime_itself_withholds_a_job_that_has_gone_back`.

**Cost.** A close looks through the process's calls in flight.

**Failed attempts.** Changing the outcome in the table of calls was begun and dropped: the simulator checks that it holds what the server recorded.

**Second reader.** From C, through two crashes, `perdure_finish` and `perdure_collect` gave `EBADF` after a close, while a take outlived a `dup` or a fork and a dequeue outlived its close.
