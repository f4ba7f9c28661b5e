# The proxy lent the site's credentials

**How it showed.** A site had `PGSERVICE` in its environment. A program with no password logged in as the ledger's role, and changed a balance. Under `peer`, `cert` or `trust` it needed not even that.

**Found by.** An outside tester of the proxy.

**Cause.** libpq fills in what a client leaves out, and PostgreSQL sees the proxy as its client.

**Fix.** The proxy drops `PGSERVICE`. A login that rests on its user ID or certificate is allowed only for a role that the URL names. A client that gave no password cannot commit a write to a server's tables.

**Test.** The three tests of `tests/e2e/test_proxy.py` that use `psql_with_no_password`.

**Cost.** A proxy under `peer` or `cert` needs the role in its URL. A `peer` map to another name is not recognised. Under `trust`, a client that owns a ledger's schema can still drop its tables or change its functions; only a password stops that.

**Failed attempts.** Demanding a role for every Unix socket broke the runbook of 0.3.0, which uses one under `trust`.

**Drops and functions.** A client with no password can no longer commit those either. Before its commit, the proxy compares the catalog's rows for the servers' schemas with what another connection sees.
That is one more query for each such commit, in a database that has a server. `test_a_client_with_no_password_cannot_change_a_ledger` covers it.
Such a client can still read the ledger, and a superuser can do anything through `COPY TO PROGRAM`.
