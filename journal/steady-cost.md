# Tuning a node's steady cost

## The problem

At `box`, a call took 0.79 to 0.86 of 0.3.1's CPU against an aim of 0.7. A node wrote 32 MB/s against 30 and sent 16.5 against 16, and each process added 728 KiB against 700.
No design or format was to change. **Only the memory fell by as much as was needed, and `box` has yet to confirm that.** A restored process and a distant disk had faults that those figures did not show, and both are mended.

## How it was measured

Labs of four machines ran with 133 processes a node, as at `box`, or with 66 or 40. Most had smaller heaps with the same working sets. Disks were in memory.
**The machine's 32 cores had a load of 100 to 500 from other work,** and it had no counters of instructions. So each comparison is of two labs side by side, and ran once unless it says otherwise.
CPU times of such a pair differ by about 3% for no reason, and latencies say nothing. One lab, whose packets went through two starved carrier threads, broke P3 twice, by checkpoints of 10.7 and 10.9 s. The checker passed all the others.

## Where it goes

The CPU of nodes and server hosts is 49% our own code on their loops, 38% Linux on those, and 13% other threads. These are the largest parts, with all that they call.

| Part | % | Why it stays |
|---|--:|---|
| `send`, which here includes the receiver's TCP and its waking | 14 | Blobs already go in packets of 50 KB where the MTU allows, and [the log shares its rounds](slots.md) |
| Sleeping and waking in epoll | 9 | It shrinks by itself on a full host |
| Servers running calls | 9 | |
| The allocator, and faults in pages that it had given back | 6 | See below |
| `recv` | 4 | |
| Standbys | 4 | |
| Waking programs | 2.5 | |
| Submitting the log's writes | 2.3 | |

No function of ours has 0.5% by itself, and the largest only follow a pointer or two. So we take most of our own time to be cache misses: a process is visited a few times a second.

| A node of 133 young processes writes | MB/s |
|---|--:|
| Blobs, once the working sets have settled; before that | 18 to 19; 23 |
| The log | 5.6 |
| Copies: SQLite's logs 1.6, its main files 1.4, spools 1.1 and objects 1.0 | 5.0 |
| The file system's journal | 1.1 |

A settled checkpoint has 148 KB, of which about 111 are the heap's new random bytes. At an age of 15 to 30 s, a process also writes its first [shortcut](shortcuts.md), and a large one gathers its working set. The lab measures `box` at that age.

## What was kept

| Change | Gain | Cost |
|---|---|---|
| `ef4ffe0d`: [several writes of blobs at once](checkpoint-scheduling.md#several-writes-at-once) | On disks of 8 ms, checkpoints are under 6 s old, where they reached 22 s | Up to 2 MiB of buffer there |
| `a5965d04`: [patches go on after a restore](bugs/patches-ended-at-a-restore.md) | After a restart, the reference load's checkpoints are 8% smaller before compression. Those of a program that changes a few bytes of each page are a fifteenth | A restored process follows its pages again, as a new one does |
| `f59db9a6`: a blob's record has 64 bytes and not 136, a copy drops its log's buffer after a large commit, and a spool is written in pieces of 128 KiB | 752 KiB added to each process, against 824. The three were not told apart | More calls of `pwrite` for a spool |

A heap profile chose those three. What is left of a node's memory is mostly its logs' entries, which were 14 MB of 57.

Other loads pay nothing that shows. Each cell has `2c116d80`, and then these three changes, on four machines.

| Load | CPU for a call, µs | Sent, MB/s | Written, MB/s | Added to each process, KiB |
|---|--:|--:|--:|--:|
| `chatty.toml` | 362; 355 | 4.1; 4.1 | 11.8; 11.4 | 1,930; 1,722 |
| `bulky.toml`, with 160 processes | 3,468; 3,404 | 6.2; 6.1 | 12.2; 12.5 | 1,299; 1,278 |

With disks of 8 ms, a restart of 160 processes was back in 2.3 s before, and in 2.2 s after.

## What did not pay

| Idea | Result |
|---|---|
| Larger caches for each thread in jemalloc, collected less often | 1.3% less CPU, which is within the noise, for 59 KiB more for each process |
| Freed memory goes back after 1.5 s, not 0.5 | 2,270 page faults a second, not 4,980, but no less CPU |
| The heap on huge pages | 3.8% less CPU, for 207 KiB more for each process. Huge pages for small objects only might keep the gain, but the node could then give little back after a burst. That was not built |
| A process with up to 64 often written pages tries each for a patch, not one in three | 3% smaller checkpoints before compression in its first 30 s. Over 70 s it sent 0.8% less, and wrote the same |
| Link-time optimisation | 2.5, 0.7 and 1.8% less CPU in three pairs, and a sixth less code. But linking `perdure` took 10 minutes of CPU time, which each test program would pay too. The stub and the two files that embed bytes need it off |

None of these was committed.

## What is left

- **A light node.** With a tenth of the processes, a node takes a quarter of the CPU, and sends 13 to 14 packets a call. Its profile is as flat, and little of it is periodic.
  It shares no rounds, so each write pays for two commits of three syncs each. Only a longer wait for each call would save those.
- **A first start** stores each heap on four disks, as it does any checkpoint. Fewer would survive fewer faults.
- **The slow calls of a restart's first second** could not be told from the machine's other work. One small restart had hardly any then. Its standbys opened their copies about a second after it was back, for 50 core-ms a node.
