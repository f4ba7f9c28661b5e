# A job that was fetched ahead and never read was set aside

**How it showed.** A worker started its next take, paid for its current job and acknowledged it. When its queue closed, or it was paused and killed, the next job was set aside as acted on.
Release 0.1.0 sets nothing aside.

**Found by.** A tester of the clients.

**Cause.** A take counted as seen from its answer, so the next change was held against it.

**Fix.** It counts from when the program collects it or peeks at it. In Python, a take whose queue has closed now fails with `EBADF`. Before, the program could still collect
the message that the close had returned, and work on it beside the next taker. In C++ a call keeps its handle open.

**Test.** `test_a_change_counts_for_a_job_that_was_fetched_ahead_only_once_it_is_read` and `test_a_job_that_has_gone_back_with_its_queue_is_not_given`.

**Cost.** None seen. `passed-over-take-set-aside.md` and `take-outlives-its-queue.md` have what this fix left open.

**Failed attempts.** The node turned such a take's outcome into `ECANCELED`. The simulator's check that a program gets the result which its server recorded failed, rightly.

**Second reader.** Tried nine ways to read, leave or drop a take with six ways to end, logged and parallel. In all 108, a job that had been read and paid was set aside, and an unread one waited. C was not tried.

**Further reader.** A C worker that read its job with `perdure_peek`, changed something and exited had the job given back and done twice.
An exit now gives back only a take that was never read. `test_an_exit_does_not_give_back_a_job_that_was_peeked_at_and_acted_on` failed without that.

**Later reader.** From C, with seven ways to end, a take that was peeked at and acted on was always set aside and an unread one returned, but a dequeued message that was peeked at and acted on returned and was done twice.
That is [a bug of its own](peeked-dequeue-done-twice.md).
