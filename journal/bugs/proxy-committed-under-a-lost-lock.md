# The proxy committed under a file lock that had been lost

**How it showed.** A job was paused while its `INSERT` ran. A second job got the lock and took invoice number 1. After its resume, the first committed number 1 too.

**Found by.** An outside tester of the proxy.

**Cause.** Locks were checked when the program wrote to its socket. The commit comes later, when the kernel confirms it.

**Fix.** The kernel confirms the program's locks after the gate, just before it tells the proxy to commit. If one is lost, it resets the connection.

**Test.** `test_nothing_is_committed_under_a_file_lock_that_was_lost`.

**Cost.** A commit by a program that holds a lock may wait for a call to the lock's server.

**Failed attempts.** None.
