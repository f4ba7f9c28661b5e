# Storing less of each page

**Problem.** Nearly all that a node sends and writes is checkpoints, and each held every written page whole. The aims against 0.2.0 were 0.75 of the bytes sent and 0.8 of those written
on the reference load, and a quarter for an OR-Tools planner. No design could survive fewer faults, or make a restore read more. **Those three aims are missed.** Two other programs write a fifth and an eighth.

All figures are counts of bytes, from single runs on a busy machine.

## What a checkpoint holds

A throw-away build dumped every page that it stored, and a script tried each encoding on those. The figures are KB for each checkpoint.

| | Reference load | OR-Tools routing, every 0.5 s |
|---|--:|--:|
| Pages that are rewritten with random bytes | 113 | |
| Other written pages | 31 | 1,133 |
| Written, and unchanged | 0.4 | 175 |
| [Stored again](page-store.md), so that a restore reads little | 43 | 43 |
| **All, by LZ4** | **188** | **1,351** |
| Without the unchanged ones | 187 | 1,176 |
| And with patches, in lines of 512 bytes | 179 | 849 |
| Of 256 | 176 | 772 |
| Of 64 | 173 | 645 |
| Each page's XOR with its last version, in place of patches | 171 | 648 |
| Zstandard at level 1, and nothing else | 184 | 793 |
| **Patches of 256 bytes, and Zstandard** (chosen; the reference load stays on LZ4) | 174 | **454** |

## Options

| Option | Verdict |
|---|---|
| **One patch against the last whole copy, found by hashes** | Chosen. A restore needs two pieces of a page at most |
| XOR with the last version | It needs that version, so twice the memory or a read of the disk, and a restore must follow a chain |
| Lines of 64 bytes | A sixth smaller, for hashes that take an eighth of the page |
| **Zstandard, where samples show that it saves a fifth** | Chosen |
| Level 3; transposing 8-byte words first; their differences | On a native run's changed pages: 0.93, 0.96 and 1.38 of level 1 for routing, and 1.01, 1.11 and 1.41 for SQLite. Dropped |
| Each equal page once | Of a planner's 6,151 pages that were not zeros, 6,141 were distinct. Dropped |
| **Each equal, aligned 4 MiB once** | Chosen, for a fork's children and for planners that load one matrix. It needs no index: the blob is named by its content |
| A later fourth copy | Not built. The fourth replica is the planned successor, and stands in for a late partner within 10 ms. It can do neither without the blobs |
| Two whole copies, and a half on each partner | Not built. It would send two thirds, but a partner alone could no longer restore anything |
| Replicas copy the moved pages from their own disks | Built later, as [recipes](recipes.md) |
| One blob for several processes | Not built. Their pages die at different times, and a purge must leave no trace of one |

The reference load's random pages alone are 0.6 of its pages' bytes, and the moves 0.23. So with four whole copies, it can reach 0.75 only if a restore reads more dead pages.

## What it gave

`tools/benchmark/checkpoints.py`: two processes on four nodes, with all replicas counted. Each cell has 0.2.0, and then this.

| Program | Each writes, MB/s | The site keeps, MB | A restart reads, MB |
|---|--:|--:|--:|
| Python updates a list of 500,000 parcels | 8.62; 1.03 | 500; 207 | 104; 78 |
| SQLite in memory | 3.84; 0.75 | 346; 173 | 91; 68 |
| OR-Tools routing | 9.66; 3.88 | 779; 691 | 336; 328 |
| The same, with [early checkpoints by size](checkpoint-scheduling.md) | 9.43; 3.33 | 782; 693 | 337; 329 |

Most of what the routing site keeps and reads is its libraries, which are stored uncompressed. About 900 of its 2,200 written pages still go whole.
Patching up to 0.35, 0.5 and 0.75 of a page gave checkpoints of 706, 576 and 586 KB. A quarter would take a checkpoint only every 1.2 s, and so a slower resume.

The reference load ran on four nodes with pinned servers, against an earlier build of this release that stored pages as 0.2.0 does. Other changes lie between the two.

| Processes | Sent | Written | CPU for each call | Memory added to each process |
|---|--:|--:|--:|--:|
| 100 | 0.96 | 0.98 | 0.94 | 0.99 |
| 532, on the same crowded cores | 0.98 | 0.99 | 1.03 | 1.00 |
| 532, on different crowded cores, with a p99 of 1,546 ms against 152 | 0.95 | 0.90 | 0.90 | 1.15 |

## Mistakes

- Following every page that is written often read each wholly rewritten one twice, for ever. A third of them are tried now.
- One count of successes for all pages would have let a stack's vouch for the heap. Only the sampled pages count.
- A patch is waste to a restore, beside the whole copy that it needs. So it counts against the same bound as dead pages.

**Costs.** Up to 5% of a program's written pages in its node's memory, where patches pay. Two different lines with one 64-bit hash would lose a change. The seed is random, and no program sees it.
