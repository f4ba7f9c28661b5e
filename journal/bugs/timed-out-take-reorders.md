# A take that had timed out hid the oldest message from the next one

**How it showed.** A queue's only consumer polled with `take(timeout=1.5)`, and the server was frozen for 3 s. It then got message 2 before message 1, or `EAGAIN` for a queue with a message.

**Found by.** A tester of the clients. Release 0.1.0 does not have it: it came with [the fix that lets a take time out](take-outlasts-its-timeout.md).

**Cause.** The abandoned take still ran and got message 1. Its release waited for a commit, and the program's later calls overtook it.

**Fix.** An abandoned take or dequeue that is at its server *bars* the process's route there, and so does the call that returns its message. Other calls wait in the gate
until both are answered. A call that is behind another on its handle bars nothing yet, since the barred calls might be what that one waits for.

**Test.** `test_the_next_take_gets_that_message_and_not_the_one_behind_it`, and two cases of `OutputGate`.

**Cost.** After a message is given back, the process's calls to that server wait for a commit and a round trip. Another process may still get message 2 first, as it may whenever a taker holds message 1.

**Failed attempts.** None.

**Second reader.** A tester ran five processes, each with three producers and three consumers as threads. They mixed timed, pipelined and dropped takes and dequeues, and children that ended while waiting.
Through 24 kills, freezes and other faults, on SQLite and Redis, about 8,000 messages came once and in order, and nothing hung.
