# A kill lost the message of a dequeue that had not returned

**How it showed.** A consumer waited in `dequeue`, and was paused while its node's packets to the queue were lost. The next message
was removed for it. After `kill` it was gone. So was one that a paused or parked process had not collected, or whose reply took over 2 s at a `kill`.

**Found by.** A tester of the clients, and by reading for the other ways.

**Cause.** A dequeue erased its message at once, and only a running life could give it back. A process that is paused, parked or
resuming is ended with none.

**Fix.** The server keeps a dequeued message out of sight. The node logs which dequeues the program has collected, and tells the server
with the next dequeue, close or ending. At the ending the others go back to their places, under their own IDs. A checkpoint and the log
each have that account, so no replay is needed. See `docs/design/calls.md`.

**Test.** In `tests/e2e/test_dead_children.py`: `test_a_kill_during_a_pause_returns_only`, `test_a_kill_returns_a_message_whose_reply_never_came`
and `test_the_log_of_a_parked_process_tells`. On SQLite and Redis: `SetAside.ADequeuedMessageIsHidden` and `TheNextDequeueLetsGo`.

**Cost.** A log entry and a row for each dequeue, not measured. A process's last message takes room until its next dequeue, close or end. The queue's
formats rise, to 4 in SQLite and 3 in Redis. A queue server of release 0.1.0 keeps nothing, so the bug lasts until it is upgraded.

**Failed attempts.** None. Having the farewell repeat the dequeue and enqueue its message was rejected: it would have to send the handle's
earlier writes too, and a parked process's log does not say which calls were dequeues.

**Second reader.** A tester ended collected, uncollected and passed-over dequeues by a kill, a pause and a kill, `--replace`, a crash, upgrades and a purge, on SQLite
and Redis. Those held. But a call that was closed unread lost its message to a kill, since the libraries collected it in order to enqueue it again. They now leave it to the node,
with `perdure_give_back` (`test_a_kill_returns_a_message_that_was_being_given_back`). Python's signal handlers were [a bug of their own](handler-at-a-dequeues-return.md).
Another ran three consumers that mix timed, pipelined and unread dequeues and unread takes through crashes, pauses and upgrades. On SQLite and on Redis, each of 900 messages was given once.
A third did so with the C++ client, on SQLite: six threads under a timer's signals, with calls that were destroyed or assigned over unread. In two runs, with 20 crashes, pauses
and checkpoints in all, each of 900 messages was given once.
A fourth read the change to the lab's reader, which now skips kept messages, and found it as strict for what programs see. The lab was not run. Its model still replays every dequeue,
so a second delivery fails, and so does a kept message that nobody dequeued. It does not see a kept row that is never erased, nor one that is also still waiting until that is
delivered. It has no rule for a message that goes back. `test_formats` still demands the exact format, now 4 for a queue in Redis, one above the current.
