# A program reaches its site's database with no grant

**Open.** A ledger's PostgreSQL listens on the node's loopback and asks for no password. A program with no grant ran `psql`, and changed a balance.
`tests/known_issues/loopback-database-needs-no-grant.sh` shows it.

**Found by.** The review of 0.1.0, from the docs.

**Cause.** A program may connect to whatever its node's machine can, and a node does not know where the servers keep their data.

**Not done.** No fix was tried. A server that got in with no password could record the database's port for the nodes of its machine, which would refuse it.
Until then, have the database demand a password, which programs cannot read.
