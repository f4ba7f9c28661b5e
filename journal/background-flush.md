# Flushing in the background

## Problem

A busy ledger fills its [redo log](redo-log.md) many times a second. Every call waited while SQLite ran those statements, so the
ledger and its callers took turns. In a profile of `kit_bench`, the thread that flushed had about 30% of the samples.

## Options

| Question | Chosen | Rejected, and not built |
|---|---|---|
| Who runs the statements | A second connection. Lookups that ignore deferred statements, as for a key or a cold account, go on beside it | The same connection on another thread, for which each such lookup would wait |
| Where later batches go | A second segment of the same file. Its salt is a hash of the first's salt and end, so it is never redone after a first that has lost its tail | A second file, which every backup, watch and checker would have to learn of |
| When | Only when the log is nearly full, and no object has been edited | Always. A quiet server's flush is small, and it would keep a second cache |
| A query that needs those rows | It waits, or does the flush itself if that has not begun | Running them again on its own connection, which cannot write meanwhile |

A replicated server still pauses before each flush, until its records in flight are committed.

## Numbers

`kit_bench` on tmpfs, with client and server on one loop. The machine was busy with other work, so these show only the direction.
They have not been repeated on a quiet machine, nor on a running site. The pinned rows are three runs of each build, in turn.

| Pinned | 1 caller | 16 | 256 |
|---|--:|--:|--:|
| Thousands of transfers a second, before | 39, 32, 33 | 90, 65, 69 | 92, 62, 63 |
| After | 40, 35, 36 | 99, 88, 86 | 119, 96, 106 |
| Median p99 in ms, before and after | 0.05; 0.25 | 8.2; 0.5 | 18; 14 |
| Median p99.9 | 5.9; 0.4 | 15; 1.5 | 21; 16 |
| Median CPU for each transfer, µs | 29; 33 | 14; 18 | 16; 15 |

During a flush, batches run on a worker, so that a query which waits for a hung disk cannot stop the pings. That is what raises a lone caller's p99 and
the CPU. With small batches left on the loop, five runs gave 48 to 55, 96 to 132 and 89 to 109 thousand. We kept the pings.
With 256 callers, SQLite's thread is now the limit.

A replicated ledger, whose records were committed at once in memory, went from 35, 68 and 54 thousand to 43, 85 and 84. That is one run each, with batches on the loop.

A standby takes 6 to 12 µs a transfer. A record has 570 bytes for a lone transfer, and 210 for each in a large batch; the difference is mostly the statements' texts.
The flushing thread's profile is flat, and nearly all in SQLite's B-trees, so we left it.

## Costs

- The kit's format is 3, since a log may begin in the middle of its file.
- A busy server's log may hold three times as much, which its restart must redo, and which its reserve does not cover. So this needs 256 MiB free.
