# A ledger in PostgreSQL, and queues in Redis

## Problem

The kit asks its back end about ten small questions for each call: the fence, the handle's mark, two
balances, a savepoint. SQLite answers each in a microsecond or two. A database server takes a round
trip, and the site's are 1 to 2 ms, so a batch of 512 transfers would take seconds.

## Options

| Option | Round trips a batch | Verdict |
|---|---|---|
| The SQLite back end's statements, sent as they are | about ten a call | Not built: under 100 transfers a second at the site's round trip |
| The rules in stored procedures and Lua | one | Not built: every rule would stand two or three times |
| Read what a batch will need, then run it, then write | two | Not built: each service must foresee its reads, and a woken waiter's cannot be foreseen |
| One fenced owner, which works in memory and commits once | one | Chosen |

The fence was needed in any case, and it is what makes the memory right. A batch that only reads still
pays one round trip, to learn that it has not been fenced.

## The kit's records

First each record was a row (11bea8a still has that). In
`pg_stat_statements`, with 128 callers and 57 transfers a commit, on a shared 32-core machine:

| PostgreSQL's time for a transfer, µs | A row for each record | A page for each commit |
|---|--:|--:|
| the entry, with four indexes | 13.9 | 12.9 |
| two balances | 5.5 | 5.5 |
| the kit's records | 8.1 | 0.6 |
| all of its process's CPU | 31.4 | 24.2 |

Pages also leave one dead row for each commit, and not one for each call. They cost a sweep, and the
records can no longer be read with psql.

## Beside plain PostgreSQL

`tools/benchmark/postgres.py`, on the real disk of that machine, with a load average of 35 to 95 from
other work. One run of 4 s for each cell, so only large differences mean anything.

| Nodes | Callers | Accounts | Through Perdure | Straight | Straight, in one round trip |
|--:|--:|--:|--:|--:|--:|
| 1 | 64 | 1,000 | 14,056 | 26,868 | 48,781 |
| 1 | 256 | 1,000 | 15,657 | 28,745 | 34,380 |
| 1 | 256 | 2 | 16,022 | 832 | 927 |
| 4 | 256 | 1,000 | 15,375 | 8,092 | 19,837 |
| 4 | 256 | 2 | 16,635 | 634 | 956 |

And with the disks in memory, one node, and a load average of 140:

| In flight | Accounts | Perdure, a process for each | Perdure, one process | Straight | Straight, in one round trip |
|--:|--:|--:|--:|--:|--:|
| 1 | 1,000 | 2,202 | 1,923 | 6,862 | 14,782 |
| 16 | 1,000 | 10,501 | 13,622 | 15,040 | 33,771 |
| 64 | 1,000 | 16,236 | 14,798 | 18,874 | 30,607 |
| 256 | 1,000 | 11,688 | 23,962 | 10,385 | 18,752 |
| 256 | 2 | 21,028 | 53,285 | 514 | 1,260 |

The aim was to be at least as fast, and with many accounts that is missed, but for a busy machine at 256. The guess was that group commit
would win everywhere. But PostgreSQL groups its own commits, a sync here is quick, and its many processes
use every core, while a ledger's transaction uses one. There are two ceilings:

- The callers' node spends 50 to 55 µs of one thread on each blocking call, which allows 19,000 a second.
  One process that starts and collects its calls in batches gets past that. With a trip to the node for each
  start and each wait, as in the C++ wrapper, it did not: 13,700 a second against 25,200.
- A batch takes 9 µs a transfer in the server and then 24 µs in PostgreSQL, one after the other: 30,000.
  Running the next batch during a commit would raise that to 41,000. It is not built.

[One system call for a blocking call](one-trip-calls.md) then raised the first. A later run on an otherwise idle machine
is in [the record](runs/early-benchmarks.md#postgresql).

Where accounts are contended, plain PostgreSQL holds a row's lock through each sync, and Perdure is 17 times as fast.

## Under faults

`perdure-lab run --databases` at `small` scale, with 10 PostgreSQLs and 15 Redises, passed the checker in
`databases` and in the six scenarios of the reference workload. That was at 7cf318c, with the disks
in memory. A random mix of 440 s passed at `tiny` scale, with
failed syncs, a full disk, and wiped and old ones. In `databases` at `tiny`, a ledger was serving again 0.1 to 0.3 s after its PostgreSQL was killed.

## What the manuals and the faults taught

- A commit whose wait for the synchronous standby is cancelled **succeeds**, with a warning. Taking it
  for confirmed would lose a transfer at the next failover. Every warning is now a failure.
- `full_page_writes = off` was let through at first. The manual ranks it with `fsync = off`.
- Redis does not undo a script that fails half way. A key of the wrong type or a missing right would
  have left half a batch, so both are tried first.
- After `CONFIG SET appendonly yes`, the very thing that our refusal asks for, Redis keeps nothing until
  its first rewrite ends. `INFO` does not tell that from the first ordinary rewrite of a new Redis, so a
  server that connects waits out both.
- A backup restored under a live connection leaves the epoch as it was. Hence the count of commits in the fence.
- When a lab run filled the host's disk, PostgreSQL's turned read-only, and it reported that as
  `insufficient_privilege`. Seven ledgers took it for a wrong set-up, and exited. Such an error now ends only a
  server that has never been let in.
- An idle server hears that it was fenced from the name service, which called it a clone. It now asks the database why.
- libpq tells a wrong password from a dead server only in words, which are translated. So it is pinged before and after.
