# A dequeued message that was peeked at and acted on was done twice

**How it showed.** A C worker read a dequeued message with `perdure_peek`, passed it on to another queue, and exited. The message returned, and the next worker passed it on again.

**Found by.** A tester of [the fix for takes](prefetched-job-set-aside.md).

**Cause.** Only `perdure_finish` claims a dequeued message, and an unclaimed one went back whatever the program had done.

**Fix.** The node notes a peek. At the next change it logs that the message may have been acted on, and an ending then sets it aside.
So does an `exec`, or an exit that another process of the image outlives, since either may pass the message on. `perdure_give_back` still returns it.

**Test.** `test_an_exit_sets_aside_a_dequeued_message_that_was_peeked_at_and_acted_on` and `test_a_peek_at_a_dequeued_message_counts_after_a_crash`. Both failed before.

**Cost.** A log entry for a change between a peek and its claim. Python peeks just before it claims. If it is killed in that moment, and is one of several processes or another thread has just changed something,
the message is set aside where it used to return. A queue server of release 0.1.0 keeps no message, so one that was acted on stays removed (not run).

**Failed attempts.** None was built. To count the peek and a change as a claim would lose the message in that same moment of Python's.

**Second reader.** Six workers dequeued 350 messages each through 25 crashes, and again through 27: with threads, children that exit, `exec` or are killed, peeks, give-backs and `--parallel`.
None was parked, and nothing was paid twice. Three workers left one message unpaid. Where that was looked at it was the last, which that test's worker holds while it waits for another.
A peek followed by a rename, a write after a close, a child's later write or a segfault set the message aside. After only output, `/tmp` and a lease it returned.
