# Closing an unread take gave back a job that another take held

**How it showed.** A take's answer lay unread, an operator ran `requeue --taken`, and the same process took the job again. Closing the first call returned the job to its queue, and the second taker's `ack` failed.

**Found by.** An outside tester who checked a record of requests, by reading Python's library. The runtime and the C++ library did the same.

**Cause.** The release that undoes a take did not say which delivery it meant.

**Fix.** All three now do.

**Test.** `test_an_unread_take_does_not_give_back_a_job_that_its_process_has_taken_again`, which failed before. It covers the runtime's release. The libraries' have no test of this.

**Cost.** The quirk `undoing_of_any_take`.
