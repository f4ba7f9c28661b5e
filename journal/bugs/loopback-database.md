# A program reached its site's database with no grant

**How it showed.** A ledger's PostgreSQL listened on the node's loopback and asked for no password. A program with no grant ran `psql`, and changed a balance.

**Found by.** The review of 0.1.0, from the docs.

**Cause.** A program may connect to whatever its node's machine can, and a node did not know where the servers keep their data.

**Fix.** A server finds out whether its database lets in a client with no password and no certificate, and if so registers its address. A node
refuses a connect to that, unless the process has the grant of each server in it. Nodes keep their table of names, so this holds while the server is down.

| Option | Why not |
|---|---|
| Refuse to serve from such a database | The docs of 0.1.0 show one |
| Refuse every database in `site.toml` | Programs that have a password of their own would lose it, and a server need not be in that file |

**Test.** `tests/e2e/test_open_databases.py`. The `psql` above changed the balance without the fix, and was refused with it.

**Cost.** A program that uses another database of the same open PostgreSQL or Redis now needs the grant. A start makes up to two more
connections to PostgreSQL, or sends one more command to Redis. Not covered are a proxy, a second address of another machine, a connection from before the
server's first start, and a node that has lost its table, until it has one again.

**Failed attempts.** None.

**Second reader.** A tester moved PostgreSQL to the second port of a ledger's URL. A program with no grant was refused there too. A queue on a Redis with a
password worked through crashes. But a ledger on a Unix socket, in trying loopback, sent `PGPASSWORD` in the clear to another listener there. TLS was not tried.
The trial now has a wrong password of its own, which PostgreSQL logs at each
start of a ledger that uses its Unix socket. `test_a_ledger_on_a_socket_tries_loopback` covers it.
Another ran the listener again, and it was not sent the password. A ledger on a socket with `PGPASSWORD` and SCRAM kept its transfers through three crashes, and PostgreSQL logged
one failed login for each start. Once loopback was trusted and the site restarted, a program with no grant got `EACCES`. A server that locks a role after failed logins was not tried.
