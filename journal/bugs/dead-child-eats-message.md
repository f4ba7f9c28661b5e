# A dead child still took a message

**How it showed.** A supervisor killed a worker that waited in `dequeue` or `take`, on a queue that both had open. The
next message was removed, or lent, for nobody.

**Found by.** The review of release 0.1.0.

**Cause.** The calls of a process that has ended are forgotten, and only forgotten reads were cancelled. A wait for a
message is a write.

**Fix.** Every forgotten wait is cancelled. If the server had already run it, the node releases the job, or enqueues the
message again. A log of release 0.1.0 replays without either.

**Test.** `tests/e2e/test_dead_children.py`.

**Cost.** A message that went back after a `dequeue` had a new ID, until [the server kept it](killed-dequeuer-loses-message.md).

**Failed attempts.** None.

**Second reader.** Killed children in `take` and `dequeue` on an empty queue, shared or their own, while the server was
frozen or dead. The next message stayed. One that was already queued was lost if the child alone had the queue open and
the server was frozen, since the handle had closed before the answer came. [That is mended](message-for-nobody.md).
