# An old taker acknowledged the new taker's job

**How it showed.** After `queue requeue --taken`, another thread of the same process took the job. The old taker's `ack` removed it, and the new one's `set_aside` failed.

**Found by.** An outside tester of the client libraries.

**Cause.** The queue knew a taker only by its process.

**Fix.** A `Job` sends its count of deliveries with its verdict, and the queue refuses one that does not match.

**Test.** `test_an_old_taker_cannot_ack_a_job_that_its_process_has_taken_again`.

**Cost.** Two numbers in each verdict. A program with an older library sends no count, and is judged as before.

**Failed attempts.** None.
