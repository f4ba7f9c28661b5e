# An unread take was set aside if a later one had been read

**How it showed.** A worker started two takes on one handle, read only the second, paid and was killed. Both jobs were set aside as acted on. Release 0.1.0 sets nothing aside.

**Found by.** A reading of the fix in `prefetched-job-set-aside.md`.

**Cause.** The node told the queue only the latest take that was read, and the latest before a change. The queue took all earlier ones to be so too.

**Fix.** `Parting.Takes` also lists the takes that are unread, and those that were unread at the latest change.

**Test.** `test_a_job_that_was_passed_over_is_not_set_aside_with_a_later_one`.

**Cost.** Two lists in a close and a checkpoint, no longer than the calls in flight.

**Failed attempts.** None.

**Second reader.** From C, logged and parallel, through two crashes, only jobs that were collected before a change were set aside, also among 4,096 takes.
