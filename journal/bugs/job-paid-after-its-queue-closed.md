# A job that was paid for after its queue had closed was paid again

**How it showed.** A worker took a job in a `with` block, paid after the block, and failed. The next worker paid again. A pool's thread that outlives the block does the same.

**Found by.** A known issue of release 0.3.0, which an outside tester reproduced.

**Cause.** A close judged its messages by what had changed so far, and returned this one.

**Fix.** A close by the program no longer returns an untouched message. The runtime keeps it on a handle of its own (`Parting.Takes.kept_by`), and closes that when the job's fate is known.
The first change sets the message aside. It returns when the program or child that closed the queue ends, or when the program takes from that queue or counts it again. Leases still end with the program's own close.

**Test.** `test_what_follows_a_close_decides_its_jobs_fate_even_after_a_resume`, two cases of `test_a_job_is_set_aside_if_its_taker_had_changed_something`, and the rule `keep_after_close` of `models/set_aside.pml`.

**Cost.** One more call for such a close. A program that closed its queue to give a job back, and then idles, now holds the job; and any change sets it aside. `release` gives it back at once.
A program that takes from the queue again, and only then acts on the old job, is still not covered. Nor is one that closes the queue with another job's ack in flight.

**Failed attempts.** The first fix returned the job when the closing thread ended. But that thread may only have fetched it, and so may a child that writes to a pipe after its close.
To set the job aside at every close was rejected again: each exception that unwinds a worker closes its queue, so no job would ever get its second delivery.

**Second reader.** A take of the same process that was waiting already never got the job. Such a wait now counts as going back to the queue, so the close returns the job
(`test_a_closed_queues_job_goes_to_a_take_that_waits_already`, which failed before). A thread of such a pool that pays after its close is therefore not covered.

**A count of the queue.** A worker closed the queue, printed its length, and then paid. The count had returned the job. It now stays taken, and the kernel shows it as waiting in that process's counts, which is what its take would find.
The test's case with `length` now pays afterwards, and failed before. A take still returns the job: to withhold it would leave a worker that retries after an exception waiting for its own job for ever.

**Another thread's take.** That returned the job too, and an outside tester had it paid twice. The kernel now notes which threads were given the kept messages, and only their own takes return them (`kernel/late_writes.cc`).
Others get them once those threads have ended, or when every thread waits with no timeout for a message or another thread, since the program would otherwise hang.
`test_a_closed_queues_job_goes_to_no_other_thread` and the model's rule `keep_from_threads` show it. The first version took a thread that had only just entered `futex` for a waiter, and that test caught it.
It costs a timeout to a thread that polls for a job which another has given back by a close.

**A close amid other jobs.** With another job's ack in flight, or with two takes read in reverse order, the close neither kept a job nor set it aside. An outside tester of the clients found both.
The first now sets it aside, and the second keeps it (`test_a_job_is_not_returned_by_a_close_amid`).

**A child's copy of the queue.** The same tester had a forked helper's exit close the last copy, which returned the job of its living parent. The job is now kept for its taker, whoever closes the queue
(the case with `fork` of `test_a_job_is_set_aside_if_its_taker_had_changed_something`).

**The taker's own take, in 0.3.1.** A worker that retries after an exception, and one that gathers a batch with a `with` block for each job, make the same calls up to the second take. The first needs its job again, and the second must not get it.
No rule in the runtime can serve both, and release 0.3.0 promised the first.
One split was built: only a take that can wait returned the job. The second look of `reopened-queues-job-is-paid-twice` then got `EAGAIN`. But so did a retry by `try_take`, which gets its job today,
and a batch that was gathered with `take` still held one job twice. So it broke a promised pattern and left the fault, and was dropped.

**What the rule for threads broke.** A tester retried with `asyncio.to_thread` on another thread of the pool, and it hung, since the main thread waited in `epoll`. Now only the takers must wait for a thread, and the others may wait for anything
(`test_a_retry_gets_its_job_on_another_thread_of_an_idle_pool`). So a taker that waits for a lock which a sleeping thread holds, and then pays, is not covered.
A take with a timeout still does not get the job, since its taker may be waiting for just that timeout.

**The fix after 0.3.1.** The promise of a retry by reopening the queue was withdrawn, since `release()` says the same without a guess. Wherever a take or a wait used to get a kept job back, that job is now set aside.
Leaving it taken would be as safe, but a worker could then wait for ever beside a job that no operator sees. The job still returns once its closer has ended, and that is checked first: otherwise a waiting parent would have had a dead child's job set aside.
The model's worker may now pay after it has looked for other work. The tests are `reopened-queues-job-is-paid-twice` and those of a closed queue in `test_bad_jobs.py`.
Its rule about open files went, since the model showed that keeping the job now covers it. The runtime still applies that rule, which sets such a job aside at once.
