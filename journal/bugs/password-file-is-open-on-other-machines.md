# A password file was open on other machines

**How it showed.** A program printed a ledger's `passfile` on a machine where that ledger had never run.

**Found by.** An outside tester of the rights.

**Cause.** Only the server hid its files, on its own machine.

**Fix.** Nodes, storage servers and `--bundle` hide the secret files of every database in `site.toml`. A node does so again when that file changes.

**Test.** `test_a_password_file_is_hidden_where_its_server_has_never_run`. It fails on release 0.3.0.

**Cost.** On a site that uses PostgreSQL, no program can read `~/.pgpass` of the site's user.

**Failed attempts.** None.
