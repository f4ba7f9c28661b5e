# A holder that had lost its lock still wrote its journal

**How it showed.** It was paused past its term, and a rival took the lock. Its next write to a journal succeeded.

**Found by.** It was a known issue, which an outside tester reproduced.

**Cause.** Journals were not checked against locks.

**Fix.** An append or a trim first confirms the locks, as a call to another server does. Output is still not fenced, so that the program can report its error.

**Test.** `test_a_holder_that_has_lost_its_lock_writes_no_journal_until_it_lets_go`.

**Cost.** A round trip to each lock's server for each write to a journal under a lock, which waits while that server is down. It was not measured.

**Failed attempts.** [Fencing output too](open-issues-of-files.md#built-and-taken-out).

**Sends.** Datagrams were not fenced, and a reading showed that TCP was fenced only at `connect`. A holder with an open connection went on sending. Each send now confirms the locks first, at the same cost.
`test_a_holder_that_has_lost_its_lock_sends_nothing_until_it_lets_go` failed before, for both kinds. Replies on a published port count as output, so that a health check does not wait for a lock's server.
