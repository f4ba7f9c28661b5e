# An exit freed a lock while its transfer was on its way

**How it showed.** SIGTERM ended a holder whose transfer waited for a stopped ledger. The next holder read "unpaid", the old transfer landed, and it paid too: 6 to 9 invoices of 12.

**Found by.** An outside tester of the promises.

**Cause.** A release waited only for abandoned changes on the lock's own server. An unlock after a timeout had the same gap, and so did `perdure kill`, which told all servers at once.

**Fix.** A release waits for every write that began under the lock and has been given up, and the lock is renewed meanwhile. After a kill, servers with its locks are told last, or after a term, by when every [deadline](lost-lock-still-pays.md) has passed.

**Test.** `test_a_lock_outlasts_the_transfer_of_a_holder_that_is_killed` and `test_an_unlock_waits_for_a_transfer_that_has_timed_out`.

**Cost.** Such an unlock or close waits for as long as the write's server is down. The locks of a process that is killed while paused, or with a write on its way, stay for up to a term if any server that it wrote to is down.

**Failed attempts.** None.
