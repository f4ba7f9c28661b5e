# How saved pages are kept

**Problem.** Deltas alone make a restore slower with age. Rewriting the whole image makes a long
pause. Every page stored costs three sends and four writes, and every dead page beside a live one costs
a restore its read.

## How much to store again

A throw-away driver ran the page store for 200 heaps of the reference sizes. Each had 64 random writes
to a quarter of it between saves, and saves 50 to 150 were counted.

| Rule | Pages stored for each dirty one | Read at a restore, over the working set | Blobs read |
|---|--:|--:|--:|
| Every fourth save gathers the recent blobs (up to commit `6c9c30f`) | 1.87 | 5.51, which is everything | 6.7 |
| Empty the least useful hot blob while waste exceeds 1.5 of the hot pages | 1.18 | 2.18 | 9.6 |
| 1.0 | 1.26 | 1.83 | 7.9 |
| 0.75 (commit `5bc667e`) | 1.36 | 1.63 | 6.8 |
| 0.5 (chosen) | 1.59 | 1.41 | 5.2 |
| 0.25 | 2.30 | 1.19 | 3.1 |

Reading is most of a cold restart, so it wins over writing. A fleet that is 30 s old read the same under
0.75 and 0.5, as it has not yet reached either bound. So 0.5 is also about the value at which an old
process reads no more than a young one. In the lab it stores 128 pages at each checkpoint, against 106.
[Fewer bytes](fewer-bytes.md) later raised it for small, busy working sets.

## Other choices

- **The small state lists each blob's addresses.** They were in the blobs at first, to keep it small, but
  a restore on demand must know them without reading any. They take about two bytes for each scattered
  page, and nothing for a heap that was written in order.
- **Rewrites read the program's memory**, where a clean page equals its stored copy. That needs no blob to
  be fetched, and happens [off the loop](copying-off-the-loop.md).
- **Differences within a page** came [later](patches.md).
- **The scan protects only pages that exist.** Protecting holes would build page tables for every
  reservation. Two of 16 TiB, with one page touched, save and restore in 2 ms.
- **Restore copies pages in, and maps no blob.** So `MADV_DONTNEED` means what it should with no
  emulation.

## What can go wrong

A process may be killed between the opening of its pagemap and the scan. A scan that then finds
nothing would complete a checkpoint that lacks pages. So a save reads the process's memory after
the scan, and fails if that does. Linux 7.3 fails the scan of a dead process by itself, so the test
of this race passes there without the read. Older kernels were not tried.
