# A signal handler in Python lost a result, or could not run

**How it showed.** A handler that raised during `take` or `dequeue` made the message vanish. After one during `wait`, a
second `wait` said that a transfer which had happened was refused. During a wait with a timeout no handler ran at all,
so a worker ignored `SIGTERM` for up to an hour.

**Found by.** The review of release 0.1.0.

**Cause.** Python runs a handler just after the system call returns, when the result was only in a local variable.
Closing a call discarded a message if the cancel came too late. Only a wait with no timeout used `poll`, which a signal
can end.

**Fix.** The `Call` owns the number and the result from before each system call, and the outcome counts as given only as
`wait` returns. Closing a call gives back what it had got: a job is released, and a dequeued message is enqueued again.
`perdure_finish` with no result only waits, and ends with `EINTR`, so the runtime still keeps the timeout.

**Test.** `tests/e2e/test_python_signals.py`.

**Cost.** A message that is given back after a `dequeue` has a new ID, at the end of its queue.
`try_take` and `try_dequeue` make two system calls and not one, which was not measured.

**Failed attempts.** The first version kept an error in a variable. That cycle kept a dropped call alive, and its wait
with it. Keeping the message for the next `dequeue` was rejected: a handler that exits would still lose it.

**Second reader.** Ran 400 takes and 400 dequeues under a handler that raised every 11 or 50 ms, through two crashes,
and none was lost or repeated. A dequeued message was lost if its queue closed before its call, or if a lost file lock
refused the enqueue. With two waits on one queue, closing the first hung behind the second, also at exit. [Those are mended](message-for-nobody.md).
