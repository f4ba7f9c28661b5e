# An upgrade lost the message that another thread had dequeued

**How it showed.** Two threads each looped over point, `dequeue` and payment. After an upgrade one message was unpaid, and in no queue.

**Found by.** An outside tester of the client libraries.

**Cause.** Any thread's point cleared the note that a message had been given.

**Fix.** Each thread has that note, and no point counts while a living thread's is set. Its own next point clears it.

**Test.** `test_a_point_does_not_count_while_another_thread_has_a_dequeued_message`.

**Cost.** A thread that dequeues and lives on, but has no point, now bars the upgrade. A message that a thread has passed to another is still the first one's to vouch for.

**Failed attempts.** None. To clear the note when the thread waits for its next message was rejected, since a thread that gathers a batch does that too.
