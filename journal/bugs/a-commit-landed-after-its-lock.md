# A commit landed after its file lock had passed on

**How it showed.** A worker sent an INSERT under a `flock` while the proxy was down, and was killed. A rival took the lock and the same invoice number, and the worker's INSERT committed later. A statement that was only slow did the same after a close.

**Found by.** A tester of release 0.4.0.

**Cause.** A release waited only for a commit that had been confirmed. A request that had not got so far ran on, and was refused only if the whole program had failed.

**Fix.** A conversation notes that a request was sent under a lock. Once its socket is closed, releases wait for that request. If a child's failure closed the socket, the request gets no confirmation, and nothing waits. An unlock is also tried again as soon as the last such request ends.

**Test.** `test_a_file_lock_waits_for_a_slow_request_that_was_left_under_it`, `test_a_request_that_a_killed_child_left_under_a_file_lock_never_commits`, and `killed-childs-commit-outlasts-its-lock`.

**Cost.** A program that closes a connection and unlocks waits for its request with no limit. If that request is blocked by a session that waits for the same file lock, only `lock_timeout` or a kill ends the wait.

**Failed attempts.** Two were dropped unbuilt. To refuse every such request, at once or after 10 s, would break the promise that requests left at a close finish. To wait for a killed child's request would keep the lock for as long as the statement that it was killed for.

**Still open.** A program that unlocks while its connection is still open, with a request unanswered, is not held up, as on Linux. Nobody can tell that request from another thread's.
