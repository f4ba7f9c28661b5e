# How saved pages are kept

**Problem.** Deltas alone make a restore slower with age. Rewriting the whole image makes a long
pause. And the index rides in every checkpoint record, so it must stay small when writes are
scattered.

## Choices

- **Blobs name their own pages, and the record has only a bitmap of dead ones for each blob.** A list
  of runs in the record would grow with the scatter. For 256 MiB with a fifth of its pages written
  at random between saves, the whole small state is 9 KB; for 4 MiB it is 0.5 KB.
- **Dead pages are bounded for the image, not for each blob.** A rule for each blob would rewrite the
  working-set blob one save after making it, since those are the pages that die first. This was
  reasoned, not measured.
- **Rewrites read the program's memory**, where a clean page equals its stored copy. That lengthens
  the pause, but needs no blob to be fetched.
- **The scan matches only pages that exist.** Protecting holes would build page tables for every
  reservation. Two of 16 TiB, with one page touched, save and restore in 2 ms.
- **Restore copies pages in, and maps no blob.** So `MADV_DONTNEED` means what it should with no
  emulation.

## Figures

A 32-core AMD EPYC virtual machine with Linux 7.3, shared with other work. A throw-away driver on
one core wrote random pages and saved: 400 times for 4 MiB, and 12 times for 256 MiB. Blobs were in
memory and uncompressed, and a restore includes starting the stub.

| Memory | Random writes between saves | Pause, median | Pause, p99 | Stored over live | Restore |
|---|---|---|---|---|---|
| 4 MiB | 10 | 0.04 ms | 0.57 ms | 1.07 | 2.3 ms |
| 4 MiB | 100 | 0.21 ms | 0.43 ms | 1.25 | 2.3 ms |
| 256 MiB | 16,384 | 30 ms | 114 ms (the worst) | 1.27 | 146 ms |

The tail is the saves that rewrite. It straddles the target of 0.5 ms for a 4 MiB image. Merging old
blobs off the loop, from the store, would take that part out of the pause. Restoring the working set
first would cut the 2.3 ms; blobs already carry their age for it.

## What can go wrong

A process may be killed between the opening of its pagemap and the scan. A scan that then finds
nothing would complete a checkpoint that lacks pages. So a save reads the process's memory after
the scan, and fails if that does. Linux 7.3 fails the scan of a dead process by itself, so the test
of this race passes there without the read. Older kernels were not tried.
