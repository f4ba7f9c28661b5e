# Shortcuts: tidying on one disk

**Problem.** At `box` a node wrote 28 MB/s of blobs and sent 14.6, against aims of 14 and 10. [Tidying](page-store.md) was 8.5 to 12 of the 28, and its [recipes](recipes.md) read 14 more.
[Less tidying](cheap-changes.md) made a restore read more. **Both aims are missed,** since four copies of what the programs really change are more than that.

All runs were on one overloaded machine with disks in memory, so only counts, and CPU times of runs that went side by side, can be compared.

## What a checkpoint holds

A throw-away build logged each blob of 200 reference processes that were 50 to 75 s old. The figures are for one checkpoint on one replica.

| | KB by LZ4 | By Zstandard |
|---|--:|--:|
| 58 written pages, stored whole, and 5 moved ones beside them | 131.5 | 129.8 |
| Patches to 10 pages | 5.0 | 4.5 |
| The kernel's state | 4.5 | 3.8 |
| 22 pages moved by recipe | 44.2 | 44.1 |
| Padding of 4.4 blobs to 4 KiB | 9.1 | |

Four fifths of the whole pages are the heap's, in which every byte that is not zero is new and random. Most of the rest are buffers of random payloads. So neither finer deltas nor better compression has anything to find.
The first three rows, less the moved pages, come to about 15 MB/s on a node's disk and 11 on its link. Only fewer copies could go below that, and those survive fewer faults.

## Options

| Option | Verdict |
|---|---|
| **Shortcuts.** Replicas leave hot blobs until they are nearly dead. The owner alone writes the live pages together, and a restore reads that | Chosen |
| Zstandard for small checkpoints too, where the entropy of LZ4's output promises a gain | Built in `a25b1c53`, and removed. Python planners wrote and sent 5% less. Their checkpoints took a quarter more CPU on the worker, and their restores a seventh more |
| No tidying, and a restore that reads only the 4 KiB pieces with live pages | Not built. By arithmetic it reads today's bytes, in about 65 requests for 13. On this machine's virtual disk a request cost 6 µs of CPU and 14 µs of the device, as much as 32 KB more in another |
| Frugal tidying everywhere | It is the mode of an overloaded node. A restore reads 1.4 to 1.8 times as much |
| A shortcut on the successor too | Not built. It would double their cost, for restores that a [rehearsal](rehearsals.md) mostly hides |
| Halves on two replicas | Not built. One disk alone could no longer restore a process |

The real `PageStore` gave these, with 64 uniform writes between saves. *Stored* is the pages that a disk stores for each one that the program writes, with a shortcut's counted as a quarter.

| Working set, pages | Stored: tidy; frugal; shortcuts | A restore reads, pages | In so many blobs | Without its shortcuts, pages |
|--:|--:|--:|--:|--:|
| 128 | 1.15; 1.00; 1.04 | 233; 423; 228 | 7.6; 14.3; 10.8 | 435 |
| 256 | 1.30; 1.05; 1.10 | 428; 788; 423 | 9.5; 14.7; 11.4 | 825 |
| 400 | 1.47; 1.18; 1.17 | 612; 851; 613 | 13.5; 13.5; 13.1 | 1,126 |
| 1,000 | 2.05; 1.62; 1.41 | 1,353; 1,902; 1,341 | 14.8; 13.5; 14.5 | 2,380 |

## Why it is safe

The replicated blobs stay a whole image. No log entry names a shortcut, so replication, repair, spares, backups and `accept-loss` never see one, and no rule of the protocol changes.
A restore that cannot read a shortcut reads the blobs that it bypasses.

A shortcut is copied from the program's memory, so it has a patched page with its patch. Two rules keep that right, and `Patches.RandomHistoriesWithShortcutsRestoreExactlyWithThemOrWithout` fails without either.
Later patches keep those lines, even if the lines go back to what they were. And a page that is written before its shortcut is handed over is stored whole.

## What it gave

Four nodes, with one pair of runs for each load, side by side. Each cell has the build without shortcuts, and then with. Rates are a node's from the age of 55 s, and the site was restarted at 110 s. The redo budget was idle, and the checker passed every run.

| Load | Processes | Blobs written, MB/s | Recipes read, MB/s | All sent, MB/s | The restores read, MB | Their CPU, ms |
|---|--:|--:|--:|--:|--:|--:|
| Reference | 160 | 6.77; 5.72 | 3.16; 0.06 | 5.42; 5.25 | 57.2; 57.1 | 143; 136 |
| The same in Python | 32 | 1.84; 1.71 | 0.66; 0.10 | 1.57; 1.57 | 43.8; 44.9 | 135; 133 |
| `bulky.toml` | 160 | 4.57; 4.17 | 0.54; 0 | 7.11; 6.93 | 30.1; 29.4 | 70; 78 |
| `chatty.toml` | 20 | 0.30; 0.30 | 0; 0 | 1.38; 1.38 | 5.7; 5.6 | 17; 18 |

Then came one run each of four nodes as full as those of `box`, with 532 processes that were 45 to 85 s old. Both passed the checker.
The second also has the [redo budget that spends only what is spare](redo-budget.md#only-what-is-spare), which the busy host kept off, and that day's changes to the log and the servers. So only the first two rows are due to checkpoints alone.

| For a node | `1fe5871f` | With both |
|---|--:|--:|
| Blobs written, MB/s | 28.3 | 18.5 |
| CPU of the threads that copy, build and write blobs, µs a call | 108 | 57 |
| All written; read; sent, MB/s | 47.7; 14.7; 20.1 | 35.9; 1.5; 16.6 |
| Memory added to each process, KiB | 813 | 791 |

Scaled from the 160 processes above, about 6 of the 10 MB/s are the budget's, and 3.5 to 4 the shortcuts'.

## Costs

- **A restore on another node reads up to twice as much,** as the last column of the second table shows. It then makes its own shortcut.
  When a rack of 30 processes was lost at the age of 100 s, their restores read 73 MB against 40. They were back in 0.57 and 0.61 s, against 0.62. A sleeper wakes from the same blobs.
- **Hot pages take about three times their size on each disk, and not 1.5.** By arithmetic, for the reference load that is about a quarter more space in all. Once a shard's room is tight, its processes drop their shortcuts and tidy as before.
  At first only those that ran did so. On disks of 128 MiB, ten programs that had written 4 MB of hot pages and gone idle then held up two more for good, where all twelve had fitted without shortcuts. Now an idle one takes three checkpoints for it.
- A checkpoint names about ten more blobs. The memory added to each process was 1,036 KiB against 1,021, which is within the noise.

## Young processes

**Problem.** At an age of 30 s a node of `box` wrote 42 MB/s and read 22, against 36 and 1.5 later. Each process gathered its working set out of its cold blobs by recipe, on all four disks, and then wrote most of those pages again within a minute.

| Option | Verdict |
|---|---|
| **List the cold blob again as a hot one, with all but the wanted pages dead, and let a shortcut bypass that** | Chosen. An image could already list a blob twice |
| Leave the working set to page faults where the shortcut is missing | Not built. The faults would come after a failover, and a read before it is partly hidden by the rehearsal |
| Read only the wanted 64 KiB blocks there | Chosen too, after the whole read was measured |

Two labs of 240 processes on four nodes ran `site-restart` side by side, measured from the age of 10 s to 30 s. Both passed the checker.

| For a node | Before | With borrowed blobs |
|---|--:|--:|
| Written; read; sent, MB/s | 21.0; 11.4; 7.35 | 17.4; 1.1; 7.25 |
| CPU for a call, µs | 1,187 | 1,169 |
| Back, s | 1.39 | 1.10 |

**Costs.** For its first minute or two, a process that fails over reads more. When a rack of 40 processes was lost at the age of 30 s, their restores read 40 MB before, 131 MB with borrowed blobs read whole, and 77 MB with only the wanted pieces.
They took 218, 275 and 195 ms of CPU time. With disks in memory, the first two were back in 0.69 and 0.68 s. A working set that is only read is written once more on the owner's disk.

## What is left

Blobs are now about 19 MB/s of a young full node, by scaling from 60 processes a node, against a floor of 15.

- Padding is 5% of the bytes. The kernel's state, the patches and the fleeting pages could share a blob, which would save about half of that. Packing blobs closer than 4 KiB would leave an erased blob's bytes in its neighbour's block.
- More patches gain 1% of what is sent. That was tried with a page followed whenever a neighbour's patch had paid, and then also with patches of up to three quarters of a page.
- The thread that copies and compresses takes 4.4% of a node's CPU: a quarter to read the pages, a fifth for LZ4, and a seventh to scan and protect them. A sixth of it all is faults in fresh buffers.
  On the loop, all functions for checkpoints and blobs come to 2.9%, and none has over 0.2%. So pushes stay on the loop.
