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
