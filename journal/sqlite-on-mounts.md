# SQLite on a mount: WAL mode, and fewer calls

## Problem

WAL mode failed with "disk I/O error", because SQLite maps its `-shm` file shared and writable. Many libraries turn that mode on unasked.
And a commit with a rollback journal took [about 40 times its native time](early-writes.md), against an aim of 8.

## WAL mode

| Option | Verdict |
|---|---|
| Writable shared mappings of any mounted file, written back at `msync` | Not built. Two processes would each see only their own stores, which corrupts a database in silence |
| Map a private copy of the `-shm`, and leave its locks on the server | Not built. It still needs others kept out, and each commit would pay for five lock calls |
| **One image takes all of the file's locks, and keeps the bytes and its own locks in a private file** | Chosen |

SQLite rebuilds the index from the log whenever nobody holds byte 128 of the `-shm`, and backs off while somebody holds that byte exclusively. So the bytes need never reach the server, and the host's own SQLite is kept out by its own protocol.

A transaction that only reads may then touch nothing but memory. After a lost lock it would give stale rows for ever. So each transaction's first lock asks the server, which costs a round trip and no commit.

## The calls of one commit

`strace` of an insert into a table of one page:

| | Rollback journal | Now | WAL | Now |
|---|--:|--:|--:|--:|
| Locks and unlocks | 9 | 9 | 6 | 0, and one read |
| Writes | 10 | 6 | 2 | 1 |
| Opens and removals | 3 | 3 | 0 | 0 |
| Reads, `stat`s and syncs, which need no commit | 13 | 13 | 1 | 1 |

| Option for the rollback journal | Verdict |
|---|---|
| **Send the pieces of one record together** | Chosen. SQLite treats the failure of any piece alike, so nothing is promised that could turn out false |
| Keep all of a journal's records until its sync | It saves two more. But a full disk would then show at a read, as an I/O error, and SQLite may undo only one statement after it and count on the earlier records |
| [Early writes](early-writes.md) under a lock | A lost lock would kill the process, where it now gets `EIO` |
| Unlock without waiting | It saves three of 18 commits, and every output would have to wait for it |
| Keep the lock between transactions, as Lustre does | It needs a recall, which the host's programs cannot make. Nine commits would remain |

None of the last four was built. By count, even all together they leave six calls in a row that each wait for two commits or more, where Linux makes four syncs. So a rollback journal cannot reach 8 times native by these means, and the manual recommends WAL mode.

## Results

Three rounds in turn, on a shared folder of a one-node site. They had eight cores of a machine whose disk and other cores were busy.

| | 0.2.0 | Before, at `fd159184` | After | Natively, beside those |
|---|--:|--:|--:|--:|
| A commit with a rollback journal, ms | 45; 32; 34 | 63; 57; 38 | 41; 46; 34 | 1.5; 2.5; 1.4 |
| In WAL mode, ms | fails | fails | 6.1; 4.0; 2.7 | 1.1; 0.34; 0.23 |
| Write 256 MiB by 8 KiB, s | 3.7; 4.3; 4.3 | 2.4; 2.5; 2.2 | 2.2; 2.3; 2.1 | |

So a rollback journal takes 19 to 27 times its native time, and WAL mode 6 to 12.

## Later

Sending a record's pieces together [lost data](bugs/killed-sqlite-writer-spoils-later-commits.md), and was taken out after 0.3.0. The writes are 10 and 2 again.
