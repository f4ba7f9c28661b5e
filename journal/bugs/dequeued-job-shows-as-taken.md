# A dequeued job showed as taken until another message came

**How it showed.** A consumer looped on `dequeue`. Its last job stayed `taken`, and waits for it ran out.

**Found by.** A tester of release 0.4.0.

**Cause.** A dequeue tells the server which earlier messages its program has been given. One that finds the queue empty fails or waits, and such a call can change nothing.

**Fix.** The server notes those claims, and erases their messages in its next chores, within a second. A waiting dequeue is sent again after a restart, and so is noted again.

**Test.** `SetAside.SoDoesADequeueThatFindsTheQueueEmpty`, in SQLite and Redis.

**Cost.** One more commit when a consumer runs dry.
