# A ledger that had lost a right advised accepting a loss

**How it showed.** A ledger's role lost `USAGE` on its schema for 3 s, and its connection ended. It exited with "the database no longer holds the data", and stayed down.

**Found by.** A tester of the servers.

**Cause.** PostgreSQL passes over a schema in the search path that the role may not use, so the table of versions seemed not to exist.

**Fix.** That table is looked up by its full name, which is an error without the right. The server waits, as for any other refusal.

**Test.** `Postgres.ASchemaThatItMayNotUseIsNotTakenForAnEmptyOne`, which failed without the fix.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** None yet.
