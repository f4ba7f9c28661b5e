# PostgreSQL connections that survive

## The problem

A resume [resets every socket](outside-sockets.md). A planned drain killed a psycopg2 worker. With ordinary retries, a drain and six crashes
left 8 duplicate rows, since a client cannot tell whether its last commit arrived. Oracle's Application Continuity is the known answer: record
each commit's outcome in its transaction, replay an open one, and compare the results.

## Where the session lives

Only the last of these was built.

| Option | Each statement waits for | Verdict |
|---|---|---|
| A TCP pooler outside Perdure | a commit of the log | The program's own socket is still reset |
| A kit server that stores each request and reply | a commit of the log, and a sync at the server | The slowest, and a lost disk loses every session |
| The kernel speaks PostgreSQL's protocol | nothing | Every fix to it would change the emulation, and so need a quirk |
| **The image keeps opaque notes, and the server keeps nothing** | nothing; a commit waits for the log once | Chosen. It is the rule for every other handle: the caller rebuilds what the server knew |

The price of not gating statements: a crash of the program can leave the proxy ahead of it, and then costs a redo though PostgreSQL never stopped.
A history of answers at the proxy would let the program catch up instead. But it might never repeat those statements, and their locks would stay.

The first sketch had a send and a receive call, as sockets do. But a waiting call holds up its handle, and without `LISTEN` PostgreSQL only ever answers.
So one call for each turn is enough, and an idle connection has none.

The first sketch also had the proxy reconnect by itself after PostgreSQL's crash. Then a proxy that is cut off would end its successor's backend, and the
successor its own. Now a session that loses its backend just ends, and only the program can start another.

A proxy is pinned. A replicated one would fail over, but each move of its shard would cost its open transactions a redo. That has not been tried.

## The commit record

| Option | Verdict |
|---|---|
| `pg_xact_status` of the transaction's ID, with no table | An ID that never reached the WAL can be given out again after a crash |
| One table for all roles | Its owner could put a trigger on it, which a superuser's session would run |
| **A table for each role, a row for each session** | Chosen. A role that may not create a schema needs one statement of set-up |

## State that hides

Text alone misses triggers, so each commit asks PostgreSQL. From `pg_stat_statements`, on a machine with a load average of 40:

| Question | µs |
|---|--:|
| The changed settings, from `pg_settings` | 960 |
| The values of the settings that a user may set, by name | 87 |
| Locks, temporary objects, cursors and whether it has written | 76 |
| Prepared statements; `LISTEN` | 9; 2 |

So `pg_settings` is read only when the values by name differ. Three things have no question before the commit: a pending `LISTEN` or `NOTIFY`,
the names of custom settings, and whether a value is local. They are read from the SQL and from functions' bodies. Where that leaves doubt about a scope, the
session ends with an error.

## What it costs

CPU time in µs for a transaction of 16 pgbench clients, prepared, on that machine. One run each.

| | Node | Proxy | PostgreSQL |
|---|--:|--:|--:|
| `select-only`: through the proxy; by a plain socket | 177; 211 | 244 | 470; 96 |
| `tpcb-like`: the same | 1,194; 1,458 | 1,421 | 1,618; 786 |

With cores to spare, the rates were 0.97 and 1.04 of the plain socket's. With a load average of 79 on 32 cores they were 0.27 to 0.42: a statement
wakes three more threads, and the checks take PostgreSQL's time. [The record](runs/early-benchmarks.md#through-a-proxy) has later rates.
Either way the node's one loop is the ceiling, at about 170 µs for a statement's system calls and its call. So no proxy brings a node near native clients.

## Under crashes

`tests/check/proxy_crashes.py`, seed 117193: ten crashes each of the programs, a node, the proxy, PostgreSQL, and all at once. Twenty sessions of psql, psycopg2
and pgbench were told of 29,983 commits. Each was there once, there was no other, and no client saw an error. Seed 675736 gave the same, with 19,223.

After the rule against redoing SQL from data, seed 342798 passed too, with 10,443 commits. `tools/benchmark/proxy.py 16 4` then gave these shares of a plain socket's rate, in two runs on 12 cores beside other load:
1.27 and 1.07 for `tpcb-like`, 0.93 and 1.10 if prepared, 1.24 and 1.11 for `select-only`, and 0.52 and 0.58 for lone inserts. That is 0.02 to 0.15 of the native rates, with all 16 clients on one node.
