# Sending less: recipes, groups, and what a node's bytes are

**Problem.** With replicated servers, a node under the reference load wrote 50 MB/s where 0.2.0 wrote 36, sent 25 MB/s, and added 1,047 KiB to each process where 0.2.0 added 600.
The aims were 0.8 of 0.2.0's writes, 0.75 of what it sends, no more memory, and a checkpoint at a third of its CPU time. **All four are missed.**

Every figure is from five nodes with 665 processes and 34 servers, on eight cores, with disks in memory.

## Where it went

At `fd159184`, by each thread's counters, a heap profile and the log's files. These are single runs beside other load.

| Written, MB/s | |
|---|--:|
| Blobs of ordinary checkpoints | about 17 |
| Blobs of pages that [move](page-store.md) | about 10 |
| The log's records: volumes 3.3, processes 1.9, checkpoints 0.5 | 5.7 |
| The log's [blanks](stale-sectors.md), worked out | 6 |
| Blocks that 1,370 syncs a second write again, worked out | 5 |
| Standbys' flushes | 4.8 |

- The lab measures a fleet that is 15 to 30 s old, which is when each process gathers its working set, once. An older fleet moves less.
- The memory was not the stub's, the patches' hashes or the servers'. Of a node's 86 MB of heap, 37 were the SQLite page caches of its standbys, and 11 the logs' entries.
- A checkpoint takes about 3.7 ms of CPU over its four replicas. By the profile, some 70% follows its bytes: reading, LZ4, AES, TCP and writing. So no saving of fixed costs can reach a third.

## Options

| Option | Verdict |
|---|---|
| **Recipes.** Pages that move unchanged get a blob of their own, which each replica builds from the blobs that it has | Chosen. All four copies stay whole, and no stored format changes |
| The same with each page compressed apart, so that replicas only copy | Not built. It would spare their LZ4, for a new format that compresses worse |
| **Groups.** Small checkpoints begin their puts together, at the store's 50 ms tick | Chosen, for next to nothing |
| Waves: they are also copied together, every 200 ms | Built, and no better. `P_WAVE` in the parent of `073149d0` |
| One blob for a group | Not built, since waves gained nothing. Its pages would die at different times, and a purge must leave no trace |
| A later fourth copy, or halves on the partners | Not built. [Spares](../docs/design/replication.md#spares) need any two members to hold every committed blob, and an accepted loss needs one alone |
| Leaving the working set in its cold blobs | Not built. It would save those 10 MB/s, and we estimate 22 more reads and a sixth more bytes for each restore |

## What each gave

Three rounds on a 32-core AMD EPYC that ran nothing else, with four labs side by side and fresh seeds. 0.2.0 took turns with a commit just after `073149d0`, in which a variable switched each part.
That commit also takes checkpoints earlier than 0.2.0, to bound redone work. The checker passed all its runs.

| | Runs | Nodes' CPU a call, µs | Sent, MB/s | Written, MB/s | Added KiB | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| 0.2.0, whose servers are pinned | 11 | 675 to 759 | 19.9; 22.4 | 32.9 to 38.5 | 586 to 661 | 9 to 13 |
| All of it | 6 | 991 to 1,043 | 19.6 to 20.1 | 43.5 to 46.3 | 801 to 1,000 | 21 to 41 |
| Without recipes | 3 | 967; 979; 1,009 | 25.7; 24.8; 27.0 | 44.2; 43.9; 46.2 | 824; 767; 779 | 37; 21; 21 |
| Without groups | 3 | 1,032; 1,020; 1,042 | 19.9; 19.9; 20.1 | 46.2; 43.6; 47.8 | 866; 800; 790 | 39; 21; 23 |
| With waves | 3 | 992; 1,022; 1,022 | 19.8; 19.8; 19.5 | 44.4; 44.5; 46.5 | 898; 833; 867 | 37; 23; 23 |
| **Freed memory goes back in 0.5 s, not 3** (chosen) | 3 | 1,014; 1,013; 1,031 | 20.1; 19.8; 19.9 | 45.1; 44.4; 44.4 | 793; 746; 724 | 23; 23; 23 |

A twelfth run of 0.2.0 broke P3 1,487 times. Its lab reports no bytes sent, so those two figures are from the interfaces' counters.

- **Recipes send 23% less, and cost about 40 µs a call on one host,** where sending is cheap. Each replica reads, unpacks and packs what it would have received, and a restore has a few more blobs to read.
  We kept them because packets took a third of the CPU on separate hosts. Whether they pay there has not been measured by itself.
- **Standbys** now free their page caches after each flush, which took a node's heap from 823 to 535 KiB a process. They also leave a trickle of records for the next flush,
  which took their threads from 43 to 33 ms of CPU a second. Both are single runs. The memory that is left over 0.2.0's is mostly the volumes' records, which wait 3 to 6 s for a trim.
- **One chunk for each turn of the loop.** Each link could send 512 KiB in a turn. All now share 120 KiB, or that much for each millisecond that they have waited. Its own gain was not measured.

## A failed run

A run of the parent of `073149d0` on cores with a load average of 350 had 200 failovers with no fault, and broke P10 four times: "plan-58 call 138 (append on storage-11, handle 11) ended 34.9 s after it could have".
Its record was lost, and the cause is not known. One beside it passed. Both took 50 s to start their processes.
