# What a server writes for each commit

This is how release 0.1.0 committed. [The redo log](redo-log.md) has since taken over the usual batch.

## Problem

At the reference load a server gets about 100 calls a second, so most batches hold one write, and
group commit saves little. SQLite logs a whole page for each table and index that a commit touches.
With 130 servers on one disk, the bytes for each commit matter more than a server's peak rate.

## Numbers

`build/tests/kit_bench FOLDER`: one ledger and one client in one process, over TLS on loopback,
audit off, on a shared 32-core virtual machine with ext4. One run of 2 s for each cell, so the rates
are good to about a fifth; the bytes are steady. They count checkpoints too.

| Page size | Bytes a transfer, 1 in flight | Transfers a second, 1 / 16 / 256 in flight |
|---|---|---|
| 4,096 (the default) | 30,900 | 3,200 / 14,800 / 25,400 |
| 1,024 | 9,800 | 2,600 / 14,600 / 27,900 |
| 512 | 6,000 | 3,300 / 14,900 / 21,700 |

With 1,024: 11,800 / 82,600 / 162,000 balance reads a second. Opening the folder and syncing an
incarnation took 5.9 ms for a new folder, and 1.5 ms after a clean stop.

## Choice

Pages of 1,024 bytes: a third of the default's bytes at the same rates. At 512 the peak rate fell,
and the median queue message no longer fits in a page.

Three more things keep commits few and small. None was measured alone.

- A handle's high-water mark is its last completion row, not a row in a second table.
- Raised fences and settles wait for the next real write. So the probes after a site restart cause
  no sync.
- The log is checkpointed between batches, after the replies have left.

## Threads, writes and checkpoints

A profile of the lab put most of the kernel's time in waking other CPUs, and a call woke a server twice more than it
had to: its worker, and then its loop. Three changes followed.

- A small batch runs on the loop. We had meant to let reads pass another call's sync instead. But two thirds of
  calls are writes, so that would not move the p99.
- A commit's frames go in one write, and not in two for each page. The write is padded to a whole page of the
  cache, which raises the bytes in the table but not those that reach the disk.
- The log is checkpointed at 1,000 pages only if the last checkpoint is 2 s old, and otherwise at 8,000. At its
  peak a ledger had stopped for one every third batch.

`kit_bench` in memory, two alternating runs of each, on a shared machine. CPU includes the client's.

| Transfers | 1 in flight: a second | CPU, µs | p99, µs | 256 in flight: a second | Bytes each |
|---|--:|--:|--:|--:|--:|
| Before | 6,300, 5,100 | 121, 146 | 768, 750 | 43,800, 43,000 | 3,730 |
| The first two | 21,800, 20,400 | 39, 44 | 367, 408 | 50,400, 45,200 | 3,790 |
| All three | 26,200, 25,700 | 36, 37 | 80, 82 | 51,900, 54,800 | 2,700 |

The first column flatters the change, since this client shares the server's loop and so no thread is woken at all.
A checkpoint on a second connection, beside the batches, was not built: the log can start over only once a
checkpoint has caught up with it, so a busy server would still stop for the last part.

## Servers in step

In four site restarts of five at `small`, every process was back after 1.0 s, and the time to resume was 2.0 to 2.1 s. That is when
each server's first checkpoint fell due: all at once, on one disk, and with a cold cache. We found it from the clock alone, and did
not separate the two causes. A server now checkpoints a long log as it starts, and puts its next one off by up to 2 s at random.
With the same seeds, the five then resumed as soon as they were back, in 1.04 to 1.34 s, against 0.97 to 1.10 s to be back before.
