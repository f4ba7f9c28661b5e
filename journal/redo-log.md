# Taking SQLite off a server's usual call

**Problem.** A server gets about 100 calls a second, so nearly every batch is one call on a cold process. In a profile
of five machines, servers took 348 µs a call. SQLite's own functions had 77 of that, and the libc and hashing around
them up to 38 more. A transfer ran a dozen statements, and wrote a page for each table and index.

## What to log

| Option | Why not |
|---|---|
| Requests, run again at a start | Redo would have to be exact for every service, including those whose state is in plain files. Only the server's own binary could read its folder |
| SQLite's changesets, with one long transaction | Exact for any SQL, but every statement still runs cold. Not built |
| A typed log for each service | The fewest bytes, but three formats, three redos, and a checker that knows them all. Not built |
| Every statement that `run` is given | An author's SQL may call `random()` or read the clock |
| **Statements that the service defers, with their text** | Chosen. One redo serves all, a checker needs no service's code, and `run` still commits as it did |

Superseding is what makes the flush cheap: most progress rows, completion records and messages are moot within its 5 s.
Memory is only a cache, dropped whole at an undo, so no service has an undo log. The price is that an operation should refuse before it changes anything.

## Numbers

One profile each, on seven shared cores, in µs for each of the site's calls. The host's load moved the cost of the same system calls by a fifth between runs.

| Queue and ledger servers | All | SQLite | The kit and protobuf | System calls |
|---|--:|--:|--:|--:|
| Before | 111 | 30 | 14 | 40 |
| With the log | 80 | 3 | 16 | 40 |
| With calls parsed in place, and lanes | 77 | 4 | 15 | 41 |

We had expected parsing in place and reused records to halve the kit's share. They halved protobuf's and took most of the allocator's, but the kit's own
rose: it is spread over 50 functions of under 1 µs each. What is left is mostly the kernel: the reply's packet, the wake-up, and the sync.

| An append of 1,200 bytes every 20 ms, thread CPU in µs | ext4 on a loop device | ext4 on the virtual disk |
|---|--:|--:|
| Through the page cache, and `fdatasync` | 97 | 209 |
| **`O_DIRECT`, and `fdatasync`** | 76 | 189 |
| `O_DIRECT` and `O_DSYNC` | 71 | 191 |

The last is no better on a real device, and a sync that is a call of its own can be made to fail in tests.

## Waiting

- One long open transaction kept SQLite's log from starting over after a checkpoint on another thread. The next flush now rolls back, and runs its statements again.
- On the lab's slowest disk, 5 MiB/s and 20 ms, calls waited for checkpoints. In one run each way, moving those to another thread took the survivors' p99 from 23 to 14 s.
  A third of a server's time there goes to the file system's journal, which every write's new time must enter.
- A flush held every call. A busy server now [flushes in the background](background-flush.md).
- Taking calls in order of arrival put a new call behind up to 8,192 others. Putting new callers first would starve a backlog. Turns of four calls do neither.
- Syncing on a worker always would let every read pass, but costs two wake-ups for each write. So it is done only while syncs take over 4 ms.
