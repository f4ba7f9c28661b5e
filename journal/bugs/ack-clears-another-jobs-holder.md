# An ack cleared the record of another thread's job

**How it showed.** A thread held message 1 of one server. Another thread acknowledged message 1 of a second server, and either closed its handle before it read the result, or did not use the handle that took it.
An upgrade point then counted, and the held job returned. The same followed from an unread release on a closed handle, once another thread had taken that message again.

**Found by.** A second reader, by reading.

**Cause.** An ack with no record on its own handle cleared any record with its ID.

**Fix.** It clears only one of its own server, and none if a close has cleared its record already.

**Test.** `test_letting_go_of_a_job_does_not_count_for_another_with_its_id`. All three cases failed before.

**Cost.** If a handle closes with message 1 while an ack of another server's message 1 is unread, on a handle that did not take it, that second message counts as held until its taker's handle closes.

**Failed attempts.** The close first asked the table of calls for the ack's server. That was dropped before it ran, since handles also close when a kernel is destroyed, after that table.
