# A rebind opened a database that asks for no password

**How it showed.** Between `server rebind` and the next start, a program with no grant could connect to the queue's Redis.

**Found by.** An outside tester of rights.

**Cause.** Only a server's registration named its database, and a new binding replaces that entry.

**Fix.** A rebind's binding carries the database until the next server registers. A retirement still drops it, since that data is given up.

**Test.** `test_a_trusting_postgres_needs_the_ledgers_grant`.

**Cost.** None.

**Failed attempts.** None.
