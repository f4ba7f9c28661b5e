# The storage server's path

**Problem.** Storage took 248 µs for each call of the whole reference load, on five machines with disks in memory and a busy host.
A read ran a query. A write ran about eight statements, a `readlink`, a `fallocate` and a `utimensat`. Each second, every edited
file was reopened through `/proc` and cost six statements more.

| Option for the intents | Verdict |
|---|---|
| A log of the server's own | Two syncs for each batch, with the kit's. Not built |
| Opaque records in the kit's log | A second way to replay and to trim. Not built |
| **Deferred statements, superseded when the file is synced** | Chosen. Most never reach SQLite, and the table of 0.1.0 stays |

Any query makes the deferred statements run, and one call in eleven opens, closes or renames. So a cache in front of the tables
would not do, and the objects, paths and holds are wholly in memory. After an undo they are read again.

One profile before and one after, in µs for each call. The second has the kit's new log and loop too.

| | Before | After |
|---|--:|--:|
| All | 254 | 167 |
| SQLite's own code | 35 | 11 |
| `readlink`, `open`, `fallocate` and `utimensat` | 21.5 | 8.4 |
| The storage server's own code | 12 | 12 |
| Sockets, `epoll` and the log's sync | 44 | 44 |

Two later pairs of runs, in turn, gave 221 and 266 before, and 212 and 197 after. The host's load was over 200, and the old build's median call
took 137 to 167 ms, so its batches were far larger.

The goal was 80. What is left is spread thin: no file call takes over 3.3 µs. The server's own code got no cheaper, though it does less,
so we take it for cache misses. Rounds of 2 s would save about a fifth of the work for each file, and were not tried: more intents would reach
SQLite, and a start would have more to redo.

## Long work

A listing read and sorted its whole folder for each page, in the batch. Syncs of names, truncates, allocations, copies into `kept/` and the
last close of a removed file ran there too. Slices would serve a listing, but the rest are single system calls, so all go to threads, and
the kit parks their calls.

Most are done *before* their call runs, which then finds little left to do. So a missed case is slow and never wrong. Only a sync of
names and a truncate come after the commit, and their replies were held back already.

With one run each, in memory, on a host with a load of 140:

| Beside a neighbour that appends and syncs | Took, ms | The neighbour's worst call, ms |
|---|--:|--:|
| Nothing | 69 | 5.8 |
| Truncating 1 GiB | 818 | 12.7 |
| Removing 1 GiB; while it is open; by a rename | 296; 157; 206 | 14.9; 19.4; 9.7 |
| Allocating 2 GiB | 21,389 | 35.8 |

Listing 100,000 and 1,000,000 files took 467 and 1,481 ms.

**Not solved.** A large write still goes through the ring, its sync, the log's sync and the file, one after another, and so each byte is written
twice. On that host 1 GiB took 14 s where the disk took 0.8, and a neighbour's p99 was 132 ms. To reach half of a disk's speed
each byte must be written once, which needs a way to take back a write whose commit never came.
