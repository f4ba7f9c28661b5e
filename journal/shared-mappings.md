# No shared mapping misses a write in silence

## Problem

Release 0.2.0 refused `MAP_SHARED` of a mounted file. [Lazy files](lazy-files.md) allowed it read-only, since numpy and Python's `mmap` ask for it, and showed a snapshot.
So another process's write in place succeeded, and the mapper read the old bytes for ever. Linux never gives that answer.

## Options

Only the chosen two were built. The rest were judged by reading.

| Option | Verdict |
|---|---|
| Refuse the mapping again, or only on pinned servers | Unmodified planners could not map a matrix, or not on a one-node site |
| Show the write at a logged point | Each write would wait for every mapper, paused ones too, and take a new snapshot. A planner would see half of a new matrix |
| Refuse to map a file that is open for writing, and the reverse, as Linux does for programs | The server does not count writers, and a close is not awaited, so "write, close, tell the planner" would fail at random |
| **Refuse changes to the mapped bytes** | Chosen for durable writers. It covers only the bytes up to the mapping's end, so a tool that maps a log does not break the log's writer |
| **End the mapping with `SIGBUS`** | Chosen for the host's programs, which nothing can refuse. Linux raises the same signal when `cp` truncates a mapped file |
| A read lease, to hold the host's writer until the mappers are told | It would close the last second. But it needs the file's owner, is refused while a writer has the file open, and ends at a crash |

## Details that mattered

- Times alone would end a fleet at a `touch`, at an append, or at the rename that replaces the file, which changes the old inode's ctime. So changed times only start a comparison of bytes.
- A script often writes the file and then a marker beside it. A check each second would let the mapper see the marker first. So the server holds the mapper's calls until it has looked.
- Neither `munmap` nor an exit waits for the guard's close. So a refused write first waits 2 s for that.

## Costs

A shared `mmap` makes one more call. On a pinned server, each call of a mapper costs a `statx` for each file that it shares, and waits for a comparison if that file's times have changed. Neither was timed.
