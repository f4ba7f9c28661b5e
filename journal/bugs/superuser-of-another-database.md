# A superuser of another database reached a ledger through the proxy

**How it showed.** Under `trust`, a program with no grant logged in to `postgres` as a superuser. From there it could reach the files of a ledger in another database.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** The proxy looked for servers only in the database of the login.

**Fix.** For a role that can reach PostgreSQL's files, the proxy also looks in every other database, and at the servers that are connected. See [unsafe databases](../unsafe-databases.md).

**Test.** `test_a_superuser_with_no_password_needs_the_grant_of_a_ledger_in_another_database`.

**Cost.** Such a login makes one short connection to each other database. Logins with a password, and ordinary roles, make none.
A ledger that is stopped is still missed if that login may not connect to its database.

**Failed attempts.** None.
