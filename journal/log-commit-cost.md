# What a commit costs

## Problem

Each write call waits for a commit, and a commit woke about twenty threads on four nodes. A wake-up costs 20 to
40 µs in a virtual machine. [Who gets the log](log-copies.md) and [where](log-replicas.md) have their own
pages. All real figures here are from a 32-core machine that other work kept saturated.

## The sync

700 writes of 1.5 KiB, 1.3 ms apart, into written space on ext4. CPU is the process's, less that of the idle
loop. Two runs each.

| Way | CPU, loop device | CPU, real disk | p50, real disk |
|---|--:|--:|--:|
| A thread writes and calls `fdatasync` (before) | 89, 98 µs | 110, 103 µs | 328, 361 µs |
| A thread writes with `O_DIRECT` and `O_DSYNC` | 58, 57 µs | 78, 77 µs | 235, 318 µs |
| io_uring from the loop (chosen) | 30, 27 µs | 31, 30 µs | 220, 251 µs |
| Linux AIO from the loop | 28, 26 µs | 30, 29 µs | 244, 259 µs |

AIO may block the loop on the file system's journal, and we believed that io_uring never does. [It does](bugs/slow-disks-silenced-nodes.md), so the thread is back. Part of the saving is only moved:
a kernel worker finishes the write, and is not counted here.

- **Our first version never ran in the lab.** It wrote whole 512-byte sectors, the lab's disks have sectors of
  4 KiB, and it fell back to the thread. It now writes whole blocks, repeating the start of the last one, as the
  page cache did.
- **Files are filled with zeros first,** in the background, so that a write changes no metadata. At 50 MiB a
  second that doubled the bytes written (537 KiB for a 256 KiB record, and a p50 of 7.0 ms). Without zeros for
  large batches it is 258 KiB and 1.6 ms.
- **The lab's failing syncs** wrapped `fdatasync`, so they would have missed the log. They now fail io_uring's
  writes too.

## Waiting for company

Group commit alone batches only what arrives during a sync, which at 500 records a second is little. In the
simulator's 300 nodes, and on ten real stores at 400 records a second:

| A record may wait | Packets | Syncs | Simulated p99 | Real CPU for a record |
|---|--:|--:|--:|--:|
| not at all | 3.98 | 2.06 | 3.4 ms | 289, 295 µs |
| 1 ms | 2.93 | 1.61 | 4.3 ms | 265, 268 µs |
| 2 ms (chosen) | 2.27 | 1.23 | 5.2 ms | 229, 239 µs |
| 4 ms | 1.61 | 0.86 | 7.1 ms | 178, 202 µs |

In the lab, one run each, it took a call from 765 to 641 µs. 4 ms would leave a server under 3 ms of the goal
of 10.

A least gap between batches has the same worst delay as a wait from the first record, and by arithmetic makes
365 batches a second instead of 250, so we did not build it. A fixed wait would cap a loop of blocking calls at
500 a second. So a process waits for at most 2% of the time since its own last commit, and on a quiet node not
at all. One blocking transfer on a one-node site takes 673 µs at the median, on the real disk
(`tools/benchmark/calls.py idle`). On crowded hosts the 2% and the 2 ms [later proved too little](runs/growing-the-site.md#finding-the-tail).

The limit [is now a fixed 3 ms](commit-path.md).

## The store's own code

With caches cold after each sleep, the store's own code was about a quarter of a commit's CPU. A turn looked at all
32 replicas several times, each stored blob stepped them all, and each answer was a whole report with its crash
vector. Now a turn keeps lists of what moved, a steady replica skips the election's logic, and an answer is three
numbers. User time for a record fell from 137 to 104 µs, in three runs each.

Heartbeats went to every node that shared a shard, ten times a second. Only owners and their followers need that.
With partners, a node of the site has 21 peers.

## Tried and dropped

The owner's own sync is of no use until the partners answer, so we kept its end from waking the loop. Sleeps for a
record were 4.3, 4.2 and 4.0 before, and 4.5, 4.3 and 4.4 after. It was never committed. On a quiet machine it
might have saved one wake-up in eight.
