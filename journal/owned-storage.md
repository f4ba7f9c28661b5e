# Storage that no other program shares

## Problem

A storage server serves plain files that the host may change. So a write takes three syncs, a start must work out who made what, and no other machine can follow its log.
A [replicated volume](volume-shards.md) needs every change to be in its batch's record.

## Options

These were weighed by counting, and only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where the bytes go | Rows up to 31 KiB, and an object beyond. The size alone says which | An object for each file: a million small files are four million inodes on a shard's members, each to be synced. One packed file: it needs an allocator and compaction. The first 31 KiB of every file in rows: nothing ever moves, but 100,000 middling files put 3 GB in the database |
| A small file's rows | Pieces of 992 bytes, four to a page | One row: a 100-byte append would log up to 31 KiB, four times over. Splicing in SQL: SQLite leaves operators on bytes with zeros undefined |
| Sharing the rules | One template over the kind of node, with a `Request` that each kind implements | A common base class of nodes, which needs a downcast in every change. A second copy of the rules |
| A lock's holder on another server | Hashes of what it has seen, in memory. Only `perdure storage` can change them in a gap | Stored sights, which cost a commit for each first read |
| Checking a folder before its conversion | Starting and stopping its own server | Comparing times of change with the time of the stop. The files' clock is coarse, so a busy holder would lose its lock, or a quick rival go unseen |

## How it was checked

`two_kinds_test.cc` makes the same random calls on both kinds, with a crash or an undone batch before one call in fifteen. 60 seeds of 1,000 steps agreed, as did 60 with a conversion
in the middle. `like_linux_test.cc`, the tests of locks and `test_mounts.py` run on both kinds.

## Trees

`perdure storage ls` made a call for each entry, and `put` waited for each call. Now a listing carries statuses, and a command sends 1,024 calls before it waits.

| Seconds | `put -r` | `ls` | `get -r` | `rm -r` |
|---|--:|--:|--:|--:|
| 50,000 files of 100 bytes, replicated, on [the quiet machine](early-writes.md#results) | 8.3; 10.9; 7.2 | 0.11; 0.17 | 10.3; 6.2 | 4.2; 1.6 |
| 10,000 of them, on a shared folder, by one handle | 28; 34; 37 | 0.10; 0.11; 0.12 | 2.7; 1.9; 2.1 | 9.9; 12.7; 11.1 |
| 200,000 empty files in one folder, replicated, under a load of 40 | 26 | 0.34 | 13 | 5.2 |
| A million of them on tmpfs, under a load of 300: shared, and after a conversion of 18 s | | 7.3; 1.8 | | |

The second row was a wrong guess: that calls sent together share a sync. A shared folder answers a change of names only after its sync, and that handle's next call waits.
So those calls now go by 48 handles. In one run under a load of 300, that row then took 21 s to put and 4.8 s to remove. It was not timed on a quiet machine.
