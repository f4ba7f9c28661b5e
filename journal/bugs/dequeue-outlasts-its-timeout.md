# A dequeue outlasted its timeout while its server was down

**How it showed.** `dequeue(timeout=1)` did not end until the queue's server was back.

**Found by.** The review of release 0.1.0.

**Cause.** The wait and the removal were one write, and only the server can say whether a write has run.

**Fix.** Both libraries wait with a read, `PERDURE_OP_AWAIT_MESSAGE`, which can be given up at any time. They remove a message only once one is
there, and wait on if another consumer has got it. At the timeout the queue gets a last look of a second at most, so that a timeout of 0 still finds a message. The removal gets the rest of the timeout, and a second at least. It is then cancelled and abandoned, [as a take is](take-outlasts-its-timeout.md).

**Test.** `test_a_dequeue_whose_server_stops_at_the_removal_ends_and_loses_nothing`, `test_a_dequeue_ends_and_removes_nothing`, and `ADequeueWithATimeoutGetsWhatIsThere` in both libraries' cases.

**Cost.** Such a dequeue is two calls, and one that times out has an extra read. A new message wakes all of them, and waiters with no timeout and takes get it first.
A C++ program must be built again. `start_dequeue().wait_or_cancel()` is still one write, and waits for its server.

**The price of ending is order.** Say that the server has removed message 1 and fails before its reply. Once it is back, another consumer may get
message 2 before the node has returned message 1. To prevent that, each dequeue would have to wait until the one before was known to have arrived, and
one consumer that was paused would stop all the others. Release 0.2.0 kept the order, and waited for the server. But a kill already has this effect, and the gate
keeps the process's own order, so the timeout now wins. The wait stays a read, which confines the effect to a failure within the removal.
A cancelled `start_dequeue()` still waits for its server, for programs that need the order.

**Failed attempts.** With a queue shared among threads, the removal stood behind another thread's wait for good. Release 0.2.0 made it on a second handle, but
opening that is one more call that a failed server holds up. A removal that can be abandoned needs no second handle
(`test_a_dequeue_is_not_held_up_by_a_later_wait_on_its_queue`).

**Second reader.** For 70 s the queue's server was frozen again and again under a dozen consumers with timeouts of 0 to 0.3 s, and it, the node or both were often killed meanwhile.
They used threads, children or `--parallel`, and some exited or opened a new handle just after a timeout. In two runs 285 removals were given up.
Each of 62,580 shared messages arrived once, and each sole consumer got its own in order.
