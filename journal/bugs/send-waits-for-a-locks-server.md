# A non-blocking send waited for a lock's server

**How it showed.** A program held a file lock, and that server was killed. Its next `send` did not return, though the socket was non-blocking, so its whole event loop stood still.

**Found by.** A tester of the fixes to jobs and locks.

**Cause.** [Each send confirms the locks](lost-lock-still-journals.md), and waited for the answer as for a call on a mount.

**Fix.** After a second the socket takes the unanswered call over, and counts as full until that is answered. So `send` gives `EAGAIN`, `poll` agrees, and a blocking send heeds signals and its timeout.
The next send asks afresh. The second doubles each time, so a slow server cannot starve it.

**Test.** `test_its_holders_socket_is_full_until_the_server_is_back`, for TCP and UDP.

**Cost.** A logged reading of the clock for each send under a lock. A `connect` under a lock still waits for the server.

**Failed attempts.** Rejected: `EAGAIN` at once, since many senders drop a datagram for that. And sending on the late answer, which may be hours old by the next `send`.
