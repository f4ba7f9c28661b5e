# What the fixes of 0.3.0 cost

A write on a mount now [waits for its outcome](../write-outcomes.md), and a storage server [syncs before it answers](../storage-sync-before-answer.md).
These runs compare release 0.2.0 (`10651ee0`) with `4c6ed1b8`, so they hold every change between the two, and show the cost of no single one.
[Another record](early-benchmarks.md#on-a-real-disk) has the summary.

## Method

The machine was virtual, with 32 AMD EPYC cores, Linux 6.18 and one disk with ext4. The commits took turns for three rounds, each under its own lab.
A turn began with `tools/benchmark/writes.py 1` of the later commit, alone, on the disk. Then two labs at `small` ran side by side, on 16 cores each:

- `site-restart` or `rack-loss` of `workloads/fenwick.toml`, with all machines on the one disk. Round 1 had both, in that order.
- `slow-disk` of `workloads/faults.toml`, in memory behind the lab's slow drive.

So each of the first two has only two runs a commit. **Taken** is the mean number of cores that waited for the host, which had other tenants.

| Taken | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| 0.2.0 | 0.02 | 1.4 | 0.5 |
| `4c6ed1b8` | 0.04 | 2.1 | 1.0 |

## The lab

The checker passed all 14 runs. The columns for p50, p99 and CPU are from before the first fault.

| Scenario | Round | Seed | Commit | Back, s | Resumed, s | Return, s | p50, p99, ms | Survivors' p99, ms | Nodes, servers, µs a call | Node writes, MB/s | False timeouts | Lives on a new machine |
|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `site-restart` | 1 | 91834 | 0.2.0 | 1.59 | 1.59 | | 3.80, 12.9 | | 778, 242 | 27.0 | 0 | 0 |
| | | | `4c6ed1b8` | 1.63 | 1.63 | | 5.10, 18.9 | | 819, 361 | 26.9 | 0 | 0 |
| | 2 | 53863 | 0.2.0 | 2.02 | 5.34 | | 6.39, 45.2 | | 810, 260 | 26.7 | 0 | 0 |
| | | | `4c6ed1b8` | 1.69 | **not settled** | | 5.19, 19.0 | | 824, 366 | 27.4 | 0 | 0 |
| `rack-loss` | 1 | 91835 | 0.2.0 | 0.86 | 0.86 | 1.96 | 4.67, 56.8 | 132 | 780, 251 | 26.5 | 0 | 267 |
| | | | `4c6ed1b8` | 0.83 | 0.83 | 2.53 | 4.59, 64.8 | 69.8 | 771, 344 | 27.4 | 0 | 290 |
| | 3 | 28151 | 0.2.0 | 0.92 | 7.72 | 1.56 | 7.33, 82.9 | 114 | 789, 258 | 25.5 | 0 | 400 |
| | | | `4c6ed1b8` | 0.96 | 10.4 | **no figure** | 5.88, 48.6 | 82.1 | 838, 368 | 25.8 | 0 | 400 |
| `slow-disk` | 1 | 91836 | 0.2.0 | 0.00 | 1.04 | | 3.61, 13.2 | 10,690 | 837, 244 | 26.1 | 8,861 | 100 |
| | | | `4c6ed1b8` | 2.43 | 4.29 | | 5.34, 24.8 | 12,749 | 875, 360 | 28.0 | 3,352 | 326 |
| | 2 | 53865 | 0.2.0 | 0.00 | 3.17 | | 3.95, 14.5 | 6,867 | 875, 258 | 27.1 | 955 | 100 |
| | | | `4c6ed1b8` | 16.9 | **not settled** | | 4.88, 16.6 | 10,511 | 884, 363 | 25.4 | 16 | 418 |
| | 3 | 28152 | 0.2.0 | 0.00 | 1.13 | | 3.54, 12.8 | 7,445 | 819, 234 | 25.2 | 222 | 100 |
| | | | `4c6ed1b8` | 0.05 | 22.8 | | 5.52, 33.6 | 10,015 | 898, 360 | 28.0 | 825 | 389 |

The last run also had 12 calls that ended in `ENOLCK`.

One more run of each commit **gave no verdict**: `site-restart` with seed 91837, on one device in memory that a cgroup held to 200 MiB/s. It followed `slow-disk`
in round 1, so it ran beside `rack-loss`. Our limit of 180 s ended it. All processes were running again 152 s into 0.2.0's run, and 155 s into the other.

## Writes on a mount

Writes a second, in rounds 1, 2 and 3.

| Write | 0.2.0 | `4c6ed1b8` |
|---|--:|--:|
| 100 bytes | 8,074; 8,978; 9,546 | 763; 798; 736 |
| 8 KiB | 7,116; 7,961; 8,958 | 746; 771; 661 |
| 128 KiB | 2,871; 2,821; 2,525 | 591; 575; 551 |
| 1 MiB | 448; 292; 334 | 188; 214; 220 |
| 16 MiB | 20; 18; 17 | 11; 12; 14 |
| 100 bytes, by 16 threads with a file each | 7,148; 8,195; 6,997 | 4,483; 4,654; 4,427 |
| The same, appending to one file | 8,544; 7,921; 7,902 | 1,233; 1,379; 1,319 |
| The same, sharing a cursor | 6,944; 6,919; 6,991 | 704; 905; 794 |

## Open

We kept only these figures, and no logs.

- **`slow-disk` takes longer to resume,** in all three rounds, and three to four times as many lives begin on a new machine. That count includes planned moves.
  The new [quarantine](../../docs/design/placement.md#quarantine) empties a node whose disk is slow, which would explain it. We have not shown that, nor why the leases were lost.
- **Latency settled late or never in rounds 2 and 3,** on both commits, and worse on the later one. It also had more cores taken, so these runs cannot tell the two causes apart.
