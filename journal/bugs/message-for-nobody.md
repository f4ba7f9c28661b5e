# A message that no program was given did not go back

**How it showed.** A dequeued message was gone for good, with status 0 and no fault, or its giving back hung.

| When | Cause |
|---|---|
| A C++ `Call` was destroyed unread | The destructor discarded its outcome |
| A Python call outlived its `with Queue` | It was given back on the closed descriptor |
| The caller had lost a file lock | Its enqueue was refused like any other write |
| A second wait was in flight on the queue | The giving back stood behind that wait, which waited for it |
| A child ended with a result that it had not collected | Only unanswered calls were given back |
| A child's own queue had closed before the answer | The node had no handle left to use |
| The whole process ended while a dequeue waited | It did not wait for the answer to its cancel |

**Found by.** Testers of the clients and of the core, and a second reader of the fixes for dead children and for Python's signals.
By reading, an upgrade would also have dropped a dequeue that was answered and not collected.

**Fix.** The node and both libraries give back on a fresh handle, and a lost lock does not refuse that. The node does it for every
result that an ended process has not collected. A process ends only once its dequeues are answered, and is at no upgrade
point while it has one uncollected.

**Test.** `tests/e2e/test_dead_children.py`, the tests named `goes_back` in `test_python_signals.py`,
`Queue.ADroppedCallGivesItsMessageBackEvenToALaterOne` and `Calls.ARestoredDequeueStillHasItsMessageAndSoHoldsOffAnUpgrade`.

**Cost.** A library's giving back takes two more round trips. A process that ends in a `dequeue` waits while that server is down.
What `perdure kill` abandons is [another bug](killed-dequeuer-loses-message.md). A checkpoint has one more field.

**Failed attempts.** None. Leaving it all to the node was rejected: a Python handler can raise after the result has been collected.

**Second reader.** A tester closed three takes unread, and the job was set aside at its limit. Such a delivery is no longer counted.
Another left six dequeues in flight for three messages, on one handle and on six. After an exit, `abort`, `exec`, a fork, a close,
`SIGTERM`, `kill`, `--replace` and a crash, the queue held exactly three each time.
