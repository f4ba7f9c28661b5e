# The proxy committed under a file lock that had been lost

**How it showed.** A job was paused while its `INSERT` ran. A second job got the lock and took invoice number 1. After its resume, the first committed number 1 too.

**Found by.** An outside tester of the proxy.

**Cause.** Locks were checked when the program wrote to its socket. The commit comes later, when the kernel confirms it.

**Fix.** The kernel confirms the program's locks after the gate, just before it tells the proxy to commit. If one is lost, it resets the connection.
The proxy asks again if that word took over a second, since either machine may have been frozen meanwhile. The second doubles at each try.

**Test.** `test_nothing_is_committed_under_a_file_lock_that_was_lost` and `Proxy.ALateWordThatTheProgramHasItsLocksIsAskedForAgain`.

**Cost.** A commit by a program that holds a lock may wait for a call to the lock's server. A `COMMIT` that PostgreSQL already has can still land late, as on a direct connection.

**Failed attempts.** None.

## A commit that waited for a standby

**Cause.** No check before a `COMMIT` covers a wait inside it. The barrier that covered deferred triggers also made a login past its role's limit wait 60 s for another role's second connections.

**Fix.** Such a lock has no term, and [a killed holder's locks wait for the outcome](../safe-reruns.md#commits-under-file-locks). The barrier and the second asking are gone.

**Test.** `test_a_killed_holders_file_lock_waits_for_its_commit`, and the scripts `commit-at-a-standby-outlasts-its-lock` and `full-roles-login-hangs-beside-anothers-commits`.

**After a crash of the proxy.** A restarted proxy knew nothing of a commit that its last run had sent, so a kill freed the lock before that commit had ended. It now [stores its committers](../safe-reruns.md#commits-under-file-locks).
The tests are `commit-outlasts-its-lock-after-a-proxys-crash` and `test_a_restarted_proxy_keeps_a_killed_committers_lock_until_it_has_asked_postgres`.
