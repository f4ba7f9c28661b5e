# What a server writes for each commit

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
