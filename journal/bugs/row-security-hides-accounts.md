# Row security made a ledger call its accounts missing

**How it showed.** With row security forced on a ledger's accounts, its next connection saw no rows, and a payer got `ENOENT`. On `versions`, the ledger exited and advised accepting a loss.

**Found by.** A tester of the docs.

**Cause.** PostgreSQL filters such rows in silence. Release 0.1.0 has it too.

**Fix.** The session sets `row_security` to off, which makes such a query an error. The server waits, as for [any lost right](forbidden-schema-looks-empty.md).

**Test.** `Postgres.NorOneWhoseRowsAPolicyHides`, which failed without the fix. The tester's script passes.

**Cost.** A policy that applies to the ledger's role is refused even if it hides nothing. By default none does, since that role owns the tables.

**Failed attempts.** None.

**Second reader.** Forced row security under a running ledger on `accounts`, `entries`, `versions`, `kit_owner` and `kit_pages` in turn, with `row_security` set to on for its role.
A transfer, a repeat of a key and a listing waited each time, and were right once it was lifted. Row security that is not forced changed nothing, and a role with `BYPASSRLS` was served.
Forced on `accounts` before a start, it made `up` fail and name the table.
