# The baseline

Commit `d357ead` is the version that later ones are measured against. The machine was a virtual one
with 32 AMD EPYC cores, Linux 6.18 and one virtual disk. The command was
`perdure-lab run workloads/fenwick.toml --scale SCALE --scenario NAME --seed SEED --out DIR`, with seeds
from 301 to 317. The checker passed all 16 runs.

| Figure | `small`, on the disk | `box`, disks in memory, one run each |
|---|---|---|
| Time to resume, site restart | 1.97, 1.89, 1.89, 2.11, 1.69 s | never settled; processes back in 6.2 s |
| Time to resume, rack loss | 10.8, 1.04, 1.08, 67.7, 1.09 s | never settled; processes back in 2.4 s |
| The rack's return | 12.3, 15.9, 28.6, 26.8, 34.4 s | never settled |
| `storm`, `dark-rack`, `hiccup`, once each | 0.04, 2.87, 18.4 s | not run |
| Call latency, p99 | 12 to 1,386 ms | 148, 475 ms |
| CPU for each call | 1,346 to 1,693 µs | 1,138, 1,167 µs |
| Memory added to each process | 557 to 610 KiB | 581, 670 KiB |
| False timeouts | 12 to 6,295 | 5,598, 15,731 |

Compute speed was 0.98 to 1.00 of native. [A later record](early-benchmarks.md) has the targets
and the lab's caveats.

## What had to be fixed first

| Symptom | Cause | Commit |
|---|---|---|
| No checkpoint for up to 33 s | A fleet's [first checkpoints](../starting-a-fleet.md) came at once, and all the lab's disks shared one queue of flushes | `d1776a7` |
| A slow run made twice the calls | Every process of the workload opened every account | `510af88` |
| p99 jumped every 5 s | The first fix had put checkpoints in step | `bb3dd2c` |
| 1.5 MiB added to each process | glibc's allocator; jemalloc replaced it | `bb3dd2c` |
| No time to resume, although calls had become quick | The lab's fixed windows missed a burst that the checker's sliding ones caught, so the load ended too soon | `d357ead` |

## Earlier runs of `site-restart`, on the same kind of machine

None of them settled.

| Commit | Scale, seed | Disks | Checker | Processes back | p50, p99 | CPU a call | Added memory |
|---|---|---|---|--:|--:|--:|--:|
| `510af88` | `small`, 102 | disk | passed | 1.9 s | 11, 1,143 ms | 1,523 µs | 1,531 KiB |
| `510af88` | `box`, 104 | disk | **failed** | never | 935, 15,596 ms | 1,369 µs | 1,926 KiB |
| `bb3dd2c` | `small`, 201 | disk | passed | 2.2 s | 10, 192 ms | 1,554 µs | 550 KiB |
| `bb3dd2c` | `box`, 203 | memory | passed | 6.0 s | 58, 176 ms | 1,133 µs | 617 KiB |

The failed run broke the three promises about time: P3, P9 and P10. Checkpoints were 18 s old at p99,
only 10,700 of 13,300 calls a second were served, and there were 471,860 false timeouts. Over a hundred
tasks often waited for the disk, and the cores were hardly ever idle.

That was not fixed. `small` writes about 370 MB/s, so `box` would ask about 1 GB/s of one disk, which is
all that `dd` got from it. The baseline's `box` runs therefore keep their disks in memory. They show that
the promises hold at that size, and say nothing of a real disk's speed.

## Where to look next

- **Bytes written.** A process dirties 51 KiB a second, and costs the disk about 370 KB a second.
- **CPU.** At `bb3dd2c` and `box`, nodes took 13 cores, processes 7.3, servers 4.4 and kernel workers 4.2.
  [Reading clocks in the stub](../clock-reads.md) came next, and the CPU for each call did not fall.
- **The rack's return.** The calls that waited for its servers take 5 to 16 s to be answered.
- **False timeouts** occur even in `steady`.
