# A database with no checksums or no password

## The problem

A ledger in a PostgreSQL without `data_checksums` could pay a keyed transfer twice, if a damaged index or row header hid its entry.
A database without a password could be reached by a program that had no grant. Release 0.4.0 only logged a warning for the first, and closed only the usual ways to the second.

## Refusing such a database

This was the first choice, for new servers only. PostgreSQL 15's `initdb` gives neither checksums nor passwords by default, and Redis has no password by default.
Of the testers' 20 scripts that keep a server's data in a database, 10 use PostgreSQL, and none of those turns checksums on. Of the 10 that use Redis, 8 set no password.
So at least 18 of 20 would have stopped before their first step, as would a user who follows the manual of 0.4.0. It would also have left existing servers unguarded. It was not built.

## Hidden rows

| Option | Outcome |
|---|---|
| A second index, a scan for each miss, `amcheck`, or a count at each start | [Tried before](bugs/flipped-bit-in-an-external-database.md#an-attempt-at-indexes-and-row-headers). Each misses one kind of damage, or takes over 100 ms for each key |
| Keep every key's hash in memory | Memory and the time of a start grow with the ledger. Not built |
| A second table that lists each account and key | Chosen |

One fault cannot hide a row and its witness, since they share no page. Only a miss is checked, at the end of its batch, so there is no further round trip. A row with no witness is fine, so rows that are added by hand still work.
Triggers drop the witness of a row that is deleted by hand. The table is kept whether or not checksums are on, since those can be turned off later.

## Open databases

| Way in | Guard |
|---|---|
| The address that the server uses, or any address of this machine | Refused without a grant, as before |
| The proxy, as a role that can use the server's schema | Refused without a grant, as before |
| The proxy, as a superuser of another database | Now refused too. The proxy looks in each database, and at the servers that are connected |
| Another address of a remote database | None. A node cannot know what is forwarded there, and refusing the port everywhere would cut programs off from their own databases |
| An impostor on the network, where the URL asks for no verified TLS | None. Whoever is on that network can already log in, and `verify-full` by default [once stopped sites](bugs/tls-demanded-without-a-password.md) |

`status` shows `database-open` and `database-unchecked` for what is left.
