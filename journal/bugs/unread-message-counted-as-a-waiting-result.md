# A Python message that was not yet read hung event loops and upgrades

**How it showed.** Both began with [the late claim](interrupted-dequeue-lost-its-message.md), and were never released.

- A program put a dequeued message in a batch, and polled its handle. That was still readable, so it waited for its next call, for ever.
- A main thread dequeued, had a pool's thread do the job, and reached its upgrade point. No upgrade ever came.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** The claim also ended the result's wait, and marked its caller as a thread that has dequeued. It now came later, and from whichever thread first read the message.

**Fix.** `perdure_borrow` does those two things as `wait` returns, where the claim used to be.

**Test.** `test_a_message_that_is_given_but_unread_leaves_its_handle_unreadable` and `test_a_thread_that_only_reads_a_message_needs_no_upgrade_point` in `tests/e2e/test_python_signals.py`.

**Cost.** One more system call for each dequeue of Python's main thread. Nothing more is logged or sent.

**Failed attempts.** None. `perdure_peek` could not do it, since a handler may raise after the peek, and the result must then still wake a poll.
