# A ledger that had lost a right advised accepting a loss

**How it showed.** A ledger's role lost `USAGE` on its schema for 3 s, and its connection ended. It exited with "the database no longer holds the data", and stayed down.

**Found by.** A tester of the servers.

**Cause.** PostgreSQL passes over a schema in the search path that the role may not use, so the table of versions seemed not to exist.

**Fix.** That table is looked up by its full name, which is an error without the right. The server waits, as for any other refusal.

**Test.** `Postgres.ASchemaThatItMayNotUseIsNotTakenForAnEmptyOne`, which failed without the fix.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** Under a paying program, took away the role's right to the schema, to all tables, to `accounts`, to `entries`, to connect and to log in, for 2.5 s each.
The running ledger waited and went on by itself. A new start without the first two exited and named the right. All 473 payments were there once.
A renamed schema was called lost, and served again once it was back.
But row security hides rows with no error. Forced on `versions` or `kit_pages`, it made the ledger advise accepting a loss. On `accounts` it gave the program "no account is named".
