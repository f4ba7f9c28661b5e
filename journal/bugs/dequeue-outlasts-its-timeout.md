# A dequeue outlasted its timeout while its server was down

**How it showed.** `dequeue(timeout=1)` did not end until the queue's server was back.

**Found by.** The review of release 0.1.0.

**Cause.** The wait and the removal were one write, and only the server can say whether a write has run.

**Fix.** Both libraries wait with a read, `PERDURE_OP_AWAIT_MESSAGE`, which can be given up at any time. They remove a message only once one is
there, and wait on if another consumer has got it. At the timeout the queue gets a last look of a second at most, so that a timeout of 0 still finds a message.

**Test.** `test_a_dequeue_ends_and_removes_nothing`, and `ADequeueWithATimeoutGetsWhatIsThere` in both libraries' cases.

**Cost.** Such a dequeue is two calls, and one that times out has an extra read. A new message wakes all of them, and waiters with no timeout and takes get it first.
A C++ program must be built again. `start_dequeue().wait_or_cancel()` is still one write, and waits for its server.

**What no fix can do.** A dequeue still waits if its server fails during the removal itself. Say that the server has removed message 1 and the reply is lost.
Another consumer then gets message 2. If the first call now timed out, message 1 would be lost, or would leave after message 2. To prevent both, each dequeue would have
to wait until the one before was known to have arrived, and one consumer that was paused or cut off would stop all the others.
`tests/known_issues/dequeue-waits-for-a-removal.py` shows the wait.

**Failed attempts.** None. Abandoning the call and returning its message, [as a take does](take-outlasts-its-timeout.md), was rejected for that reason of order.

**Second reader.** A tester shared a queue among threads. The removal, now a later call, stood behind another thread's wait for good. It is now made on a
second handle, which a queue opens at its first such removal (`test_a_dequeue_is_not_held_up_by_a_later_wait_on_its_queue`). A cancel would not have done, since a cancelled write keeps its place.
