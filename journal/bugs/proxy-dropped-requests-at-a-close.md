# A request that was left at a close was rolled back in silence

**How it showed.** A client sent an `INSERT`, closed its socket and exited with 0. The statement waited over 10 s for a lock, and was rolled back. PostgreSQL itself would have finished it.

**Found by.** The review of the known issues.

**Cause.** Each call of a closed connection had 10 s, so that no exit would hang.

**Fix.** That limit now holds only for a login, for a bare goodbye, and once the program has ended with a failure.

**Test.** `test_a_request_left_at_a_close_finishes_however_long_it_waits`.

**Cost.** An exit with 0 waits for such a request, even while PostgreSQL is down. To give a statement up, a client must cancel it. Past 1 MiB of unread results it is still rolled back, as PostgreSQL does when it cannot send.

**Failed attempts.** None.
