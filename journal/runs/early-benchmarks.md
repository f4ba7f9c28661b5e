# Benchmarks from before release 0.3.0

On one host with a real disk, a site of 1,000 processes is back 1.6 to 1.7 s after its power returns, and 0.8 to 1.0 s after it loses a rack.
Latency can take much longer to settle. A lone write on a mount takes 2 ms, and sequential ones of 8 KiB reach 43 MiB/s.
Perdure misses its targets for CPU, memory and bytes written, and for the time to resume and tail latency.
[Larger sites](full-size.md) and [sizing](sizing.md) have their own pages. The runs with replicated servers are [in the journal](box-0.3.0.md).

Unless a section says otherwise, the machine is a virtual one that ran nothing else: 32 AMD EPYC cores of family 25,
Linux 6.18, and one virtual disk with ext4. Its host had other tenants.

## On a real disk

Commit `4c6ed1b8`, shortly before release 0.3.0, ran in turn with release 0.2.0. [The journal](costs-of-0.3.0.md) lists every run.

```sh
sudo taskset -c 0-15 build/bin/perdure-lab run workloads/fenwick.toml --scale small --scenario site-restart --seed 91834 --out /var/tmp/run
/usr/bin/python3 tools/benchmark/writes.py
```

All ten machines shared the one disk. Meanwhile the other 16 cores ran `slow-disk` of `workloads/faults.toml`, which slows disks that are in memory.
The checker passed each of these runs. In all but the first of each scenario, other tenants took 0.5 to 2.1 cores. [The terms](#the-labs-runs) are below.

| At `small` | 0.2.0 | `4c6ed1b8` |
|---|--:|--:|
| `site-restart`, two runs: back, s | 1.59; 2.02 | 1.63; 1.69 |
| The same: resumed, s | 1.59; 5.34 | 1.63; **not settled** |
| `rack-loss`, two runs: back, s | 0.86; 0.92 | 0.83; 0.96 |
| The same: resumed, s | 0.86; 7.72 | 0.83; **10.4** |
| Those four: p50, ms | 3.8 to 7.3 | 4.6 to 5.9 |
| Their p99, ms | 13 to 83 | 19 to 65 |
| Their median CPU a call, in nodes and in servers, µs | 785, 255 | 822, **363** |
| Their false timeouts | 0 | 0 |
| `slow-disk`, three runs: resumed, s | 1.04; 3.17; 1.13 | **4.29; not settled; 22.8** |
| The same: survivors' p99, s | 10.7; 6.9; 7.4 | 12.7; 10.5; 10.0 |
| The same: false timeouts | 8,861; 955; 222 | 3,352; 16; 825 |

A write on a mount waits for its server unless it is part of a burst, where 0.2.0 always returned first. These are medians of three, for commit `664297e1`
on 32 cores of an AMD EPYC with ext4, from `tools/benchmark/files.py 0`, and with `--nodes 4 --replicated`. [The journal](../early-writes.md#results) lists every run.

| On a mount | 0.2.0 | Pinned | Replicated |
|---|--:|--:|--:|
| Write 1 GiB by 8 KiB, s | 30 | 24 | 23 |
| Write 1 MB by 100 bytes, s | 7.8 | 0.82 | 0.73 |
| Copy 16 MiB by 8 KiB, s | 1.34 | 0.49 | 0.77 |
| `xz` with `--parallel`, s | 2.0 | **4.5** | **5.2** |
| A write followed by output, ms | 0.14 | **2.1** | **2.0** |
| A commit of SQLite, ms. Natively it takes 1.0, and the target is 8 times that | 24 | **40** | **47** |

**The rest of this page is from builds before 0.2.0.** It leaves out these costs, so whatever changes files on a mount is likely to be slower now.
Its figures for `small` are from the build `fab8fdb`, and those for `box` from `2c8be31`. Commit `8836dc7` contains both.

## Against the targets

Each figure is the worst of its runs, which are all listed below, or a ratio of their medians. The checker passed every run.
The lab's disks were in memory. At `box`, the worst runs are those in which other tenants [took cores](#box).

| Figure | Target | `small` | `box` |
|---|---|---|---|
| Time to resume, site restart | 2 s | 1.45 s | **missed:** 11.4 s |
| Time to resume, rack loss | 1.2 s | not run | **missed:** 50.2 s; met in one of two |
| A returned rack has answered its waiting calls | 2 s | not run | **missed:** 4.3 s; met in one of two |
| Call latency, p99 | 20 ms | 8.4 ms | **missed:** 75 ms; met in three of seven |
| The same for processes that stay up in a rack loss | 50 ms | not run | **missed:** 345 ms |
| Nodes' CPU for each call, over 0.1.0's | 0.5 | **missed:** 0.81 | not compared |
| Servers' CPU for each call, over 0.1.0's | 0.5 | **missed:** 0.73 | not compared |
| Bytes that a node writes | 25 MB/s | **missed:** 26.4 MB/s | **missed:** 33.2 MB/s |
| The longest stall beside noisy neighbours | 20 ms | **missed:** 175 ms | not run |
| Age of the last checkpoint, p99 | 5.5 s | 5.04 s | 5.07 s |
| Memory added to each process | 400 KiB | **missed:** 605 KiB, which is more than 0.1.0 adds | **missed:** 628 KiB |
| False timeouts; failovers with no machine lost | 0 | 0 | 0 |

A checkpoint's pause at 4 MiB [meets](#large-busy-and-old-processes) its p99 of 0.5 ms. Perdure meets one of its four targets
[against Restate](#against-restate). Some programs [miss](#debians-programs-and-single-operations) 1.1 times their native time.
A storm, the disk space for each process and the age of the oldest checkpoint were not measured at these commits.

## The lab's runs

```sh
./run build
sudo apt-get install e2fsprogs iproute2 nftables xfsprogs
sudo mkdir /mnt/lab && sudo mount -t tmpfs -o size=100G tmpfs /mnt/lab
sudo build/bin/perdure-lab run workloads/fenwick.toml --scale box --scenario site-restart --seed 60947 --out /mnt/lab/run
```

`tools/benchmark/scenarios.py` repeats that for several seeds and builds, and prints a table.

| Load | Scale | Machines | Processes | Servers | Calls a second |
|---|---|--:|--:|--:|--:|
| `fenwick.toml`, the reference | `small` | 10 in 5 racks | 1,000 | 50 | 5,000 |
| | `box` | 20 in 10 racks | 2,660 | 133 | 13,300 |
| `chatty.toml`: payments and jobs of 64 bytes | `small` | 5 in 5 racks | 100 | 13 | 5,000 |
| `bulky.toml`: reads and writes of about 16 KiB | `small` | 5 in 5 racks | 1,000 | 24 | 1,500 |

The clock starts at the first launch, or in a rack loss at the power cut. **Back** is when every process
has caught up, written its journal and reached its running servers. **Resumed** is the time to resume: it
also needs the next 30 s to have 95% success and p99 within 50 ms, in every window of 2,000 calls or
more. Latency, CPU, memory and bytes are taken before the first fault. The nodes' CPU includes their processes.
The checker's page defines each figure.

### `small`, beside release 0.1.0

Release 0.1.0 (`667514e`) and commit `fab8fdb` ran in turn, each under its own lab, with `warm_s = 10` and `measure_s = 20`.
Each run had 16 cores, by `taskset`. The reference load ran alone, and the other two side by side. 0.1.0's lab does not
count sleeps, packets or bytes, so for both commits the servers' CPU is `cpu_cores.servers` over `calls_per_s`.

| Load | Commit | Seed | p50, p99, ms | Nodes, µs a call | Servers, µs a call | Added KiB | Age p99, s | Sleeps, packets a call | Node writes, MB/s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| reference | 0.1.0 | 25957 | 3.61, 13.1 | 943 | 282 | 517 | 5.00 | | |
| | | 49669 | 3.65, 11.8 | 1,002 | 313 | 514 | 5.01 | | |
| | | 50364 | 3.47, 11.3 | 942 | 291 | 511 | 5.00 | | |
| | `fab8fdb` | 29461 | 2.84, 8.41 | 760 | 212 | 594 | 5.03 | 9.3, 7.0 | 26.0 |
| | | 23679 | 2.86, 8.38 | 773 | 217 | 596 | 5.04 | 9.2, 7.0 | 25.4 |
| | | 42499 | 2.71, 8.07 | 719 | 196 | 605 | 5.04 | 9.4, 7.0 | 26.4 |
| chatty | 0.1.0 | 91884 | 2.45, 5.87 | 563 | 217 | 997 | 4.96 | | |
| | | 81635 | 2.64, 6.22 | 595 | 235 | 1,003 | 4.99 | | |
| | | 44848 | 2.66, 6.09 | 605 | 237 | 991 | 5.01 | | |
| | `fab8fdb` | 97671 | 2.18, 5.46 | 482 | 143 | 1,292 | 5.02 | 7.2, 4.6 | 7.7 |
| | | 90434 | 2.13, 5.32 | 471 | 137 | 1,118 | 5.05 | 7.3, 4.6 | 7.7 |
| | | 51147 | 2.05, 5.28 | 453 | 130 | 1,199 | 5.04 | 7.4, 4.6 | 7.7 |
| bulky | 0.1.0 | 57132 | 4.03, 15.7 | 1,406 | 381 | 713 | 5.01 | | |
| | | 62835 | 4.15, 16.5 | 1,482 | 409 | 698 | 5.01 | | |
| | | 36328 | 4.20, 16.5 | 1,526 | 417 | 716 | 5.00 | | |
| | `fab8fdb` | 79091 | 2.83, 11.7 | 1,367 | 379 | 802 | 5.02 | 13.2, 10.3 | 38.3 |
| | | 71704 | 2.74, 10.9 | 1,347 | 366 | 782 | 5.04 | 13.4, 10.5 | 37.9 |
| | | 88999 | 2.69, 10.4 | 1,289 | 348 | 796 | 5.05 | 13.5, 10.4 | 37.7 |

| Median over 0.1.0's | Nodes' CPU | Servers' CPU | p99 | Added memory |
|---|--:|--:|--:|--:|
| reference | **0.81** | **0.73** | 0.71 | **1.16** |
| chatty | **0.79** | **0.58** | 0.87 | **1.20** |
| bulky | **0.91** | **0.89** | 0.66 | **1.12** |

After those 30 s, each run of `fab8fdb` under the reference load lost the site's power for 3 s. It
[resumed](#against-restate) as soon as it was back.

### `box`

Commit `2c8be31`, on all 32 cores, in the order run. **Answered** is when the returned rack had answered its waiting calls.
**Taken** is the mean number of cores that were waiting for the host, over that run and any that shared its turn.

| Scenario | Seed | Taken | Back, s | Resumed, s | Answered, s | p50, p99, ms | Survivors' p99, ms | Nodes, servers, µs a call | Added KiB | Node writes, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `site-restart` | 60947 | 1.1 | 2.70 | 11.4 | | 6.08, 27.4 | | 774, 235 | 628 | 30.1 |
| `rack-loss` | 51935 | 1.7 | 1.01 | 50.2 | 4.32 | 11.4, 63.3 | 345 | 855, 259 | 606 | 30.6 |
| `site-restart` | 95847 | 0.4 | 2.41 | 3.76 | | 4.79, 74.7 | | 773, 230 | 585 | 32.4 |
| `site-restart` | 56815 | 0.4 | 2.38 | 2.38 | | 5.17, 21.5 | | 791, 234 | 590 | 32.2 |
| `rack-loss` | 89944 | 0.04 | 0.89 | 0.89 | 1.65 | 3.70, 12.4 | 70.3 | 789, 238 | 580 | 32.6 |
| `site-restart` | 64597 | 0.05 | 2.30 | 2.30 | | 3.47, 11.8 | | 748, 227 | 595 | 32.8 |
| `site-restart` | 99694 | 0.05 | 2.15 | 2.15 | | 3.58, 12.1 | | 756, 230 | 588 | 33.2 |

Every run settled. The load keeps about 20 cores busy, and the tail grows when other tenants take some.
When the rack had returned, 102 and 34 processes moved. That paused them for 119 and 109 ms at the median, and 273 ms at most.

These plots are of `small`, at the older commit `4253757`:

![Throughput and latency through a site restart](plots/small-site-restart.svg)

![Throughput and latency through a rack loss](plots/small-rack-loss.svg)

### Noisy neighbours

`workloads/noisy.toml` runs the reference load beside eight programs that fork big heaps, map and write big files, and so on.
A stall is the longest system call of one of 30 quiet programs. This is `small` at commit `2c8be31`, on all 32 cores.

| Seed | Taken | Stall: median, longest, ms | Calls: p50, p99, longest, ms |
|--:|--:|--:|--:|
| 36228 | 1.1 | 48, **175** | 4.24, 78.8, 527 |
| 53850 | 0.04 | 7.7, **25** | 3.50, 13.8, 75 |

### What shapes these figures

- All machines share one host's cores, and there is no network delay.
- The lab's disks are in memory, because one disk cannot take all the machines' writes at `box`. So reads and syncs cost next
  to nothing, and a real disk adds to latency and to the time to resume. A power cut still drops what was not written.
- Perdure's own executable stays in the host's cache through a power cut.
- Servers keep audit tables, and every process traces each step for the checker. The CPU figure includes
  that tracing, and the memory figure the planner's code and stack.

## Against Restate

Restate 1.8.1 ran 1,000 workflows that each make a durable step every 200 ms, on Node.js workers. It keeps one copy
of its data, and restarts after `kill -9` with a warm cache. It took turns with the reference load's
[runs at `small`](#small-beside-release-010), which keep four copies, on the same 16 cores. Both kept their data in memory,
except for the peak, which was on the disk.

| | Restate | Perdure, `fab8fdb` | Its median over our worst | The same for 0.1.0 | Target |
|---|---|---|--:|--:|--:|
| Time to resume, s | 7.41, 6.76, 6.77 | 1.37, 1.45, 1.29 | **4.7** | not run | 6 |
| CPU for each call, µs | 2,216, 2,202, 2,221 | above | **2.9** | 2.2 | 4.5 |
| Call latency, p99, ms | 23.2, 16.0, 17.1 | above | 2.0 | 1.3 | 1.5 |
| Peak calls a second, 256 callers | 16,508, 14,487, 14,821 | 16,508, 18,749, 19,068 | **1.1**, inverted | 0.83 | 3 |

Neither CPU figure counts the servers that are called. Our peak is of transfers among 1,000 accounts on one ledger of a
one-node site (`tools/benchmark/calls.py peak`). Its p99 was 40 to 50 ms. Release 0.1.0 made 12,244, 12,742 and 12,505 a second,
with a p99 of 35 to 40 ms. Restate used 13 cores for its peak.

## Solvers

These are of commit `e8977d79`, on a 32-core AMD EPYC virtual machine that ran nothing else, with the seeds 3469, 2633 and 2356. Its host was busy during the first.
They come from `tools/benchmark/programs.py 1 solvers operations`, whose rows ran side by side on cores of their own. OR-Tools times only its search, so Python's imports are left out: they take about 1 s more than natively.

| Search | Time over native | Target |
|---|--:|--:|
| OR-Tools routing, with loads | 1.10, 1.04, 1.09 | 1.1 |
| With time windows | **1.14**, **1.20**, 1.02 | 1.1 |
| CP-SAT, a job shop | 1.10, 1.03, **1.11** | 1.1 |
| CP-SAT, a tour | **1.11**, 1.04, 1.07 | 1.1 |
| HiGHS | 1.06, 1.04, 1.09 | 1.1 |
| The job shop, with four workers and `--parallel` | 1.12, 1.10, **1.57** | 1.3 |
| The tour, likewise | 1.14, 1.25, **1.31** | 1.3 |

In a loop, a clock read takes 33 to 54 ns against 30 natively, and an `rdtsc` 37 to 54 against 12.

`workloads/planners.toml` at the scale `thirty` has thirty busy planners on five nodes. These runs warmed up for 12 s, and the lost node stayed off.
The checker passed them. The first seed's were [cut short](../real-planners.md#thirty-planners), with no verdict.

| Time to resume, s | Seed 2633 | Seed 2356 | Target |
|---|--:|--:|--:|
| `site-restart` | 1.72 | 2.46 | 2.5 |
| `rack-loss` | 1.26 | 1.50 | 2 |

## Debian's programs, and single operations

Unless they say otherwise, this section and the rest are from commit `0b8b74a`, before release 0.1.0, with the site on the disk.

`/usr/bin/python3 tools/benchmark/programs.py 3` runs each case natively and under `perdure run` in turn, on a
one-node site that is already up. These are medians of three.

| Program | Native, s | Perdure, s | Its worst | Ratio |
|---|--:|--:|--:|--:|
| `perdure-planner` | 5.39 | 5.50 | 5.57 | 1.02 |
| `glpsol --gomory` | 2.82 | 3.26 | 3.33 | **1.16** |
| `cbc` | 3.37 | 3.83 | 4.22 | **1.14** |
| `xz`, one thread | 9.69 | 12.8 | 14.5 | **1.32** |
| `sqlite3`, 300 commits on a mount | 0.40 | 7.16 | 7.73 | 18 |
| `python3 -c pass` | 0.016 | 0.123 | 0.211 | 7.7 |

The target for a program that mostly computes is 1.1. Those that stop often for a system call miss it, probably because they
[wake with cold caches](../compute-speed.md). Python's start has a target of 0.2 s.

| Operation | Native, µs | Perdure, µs | Its worst |
|---|--:|--:|--:|
| `getrusage` | 0.95 | 5.3 | 5.3 |
| Write 32 bytes to the output | 0.77 | 4.1 | 4.1 |
| Write 32 bytes to `/tmp` | 1.2 | 23 | 24 |
| Write 32 bytes to a pipe, and read them | 1.1 | 45 | 48 |
| `stat` on a mount | 1.1 | 311 | 317 |

| With threads or children | Native, s | Over native | With `--parallel` |
|---|--:|--:|--:|
| `xz`, four threads | 1.65 | 4.62 | 1.43 |
| numpy, sorting in four threads | 1.62 | 4.11 | 1.51 |
| `bash`, `sort` and `awk` | 3.23 | 2.17 | 2.45 |
| `python3` with threads, asyncio and numpy | 1.80 | 2.54 | 2.84 |
| `sqlite3`, 300 commits on a mount | 0.34 | 18 | 32 |

## Calls and files

| One blocking transfer, on an idle site | Median, µs | The program's CPU, µs |
|---|--:|--:|
| C | 703 | 16 |
| C++ | 694 | 19 |
| Python | 766 | 91 |
| `perdure ledger transfer` | 17,219 | |

The target is 1 ms. The first three are from `programs.py`. The rest is one run of `tools/benchmark/calls.py` on 16 cores.

| Call | Callers | Servers | A second | p50, ms | p99, ms |
|---|--:|--:|--:|--:|--:|
| Transfer among 1,000 accounts | 1 | 1 | 1,010 | 0.95 | 1.6 |
| | 256 | 4 | 17,634 | 14 | 23 |
| Transfer between 2 accounts | 256 | 1 | 16,254 | 15 | 27 |
| Read a balance | 1 | 1 | 3,672 | 0.27 | 0.38 |
| Make, write and remove a file | 1 | 1 | 168 | 5.9 | 8.0 |
| | 256 | 1 | 1,131 | 217 | 336 |

| A file of 1 GiB | Native, MiB/s | Perdure, MiB/s | Ratio |
|---|--:|--:|--:|
| Read from a mount, 128 KiB at a time | 3,604 | 154 | **0.04** |
| The same, 1 MiB at a time | 3,582 | 225 | **0.06** |
| `perdure storage put`, and `get` | | 303, 665 | |

The target is 0.5. Writes are [above](#on-a-real-disk). Each of those reads was a round
trip. A read's bytes go into the process's log.

## PostgreSQL

`tools/benchmark/postgres.py` gives transfers a second through a ledger in PostgreSQL 15. Beside them is the same
transaction sent straight from `pgbench`, which keeps no completion record. It is one run, and the host held the
machine back by about 5% of its cores.

| In flight | Accounts | Perdure, a process for each | Perdure, one process | Straight | Straight, in one round trip |
|--:|--:|--:|--:|--:|--:|
| 1 | 1,000 | 879 | 880 | 949 | 1,916 |
| 16 | 1,000 | 4,578 | 4,322 | 5,459 | 8,883 |
| 64 | 1,000 | 5,578 | 8,397 | 7,775 | 14,243 |
| 256 | 1,000 | 10,122 | 15,982 | 7,661 | 12,271 |
| 256 | 2 | 12,120 | 25,337 | 384 | 705 |

The target is to be as fast. That is **missed** below 256 in flight, where a call waits for the process's log and then for
PostgreSQL. [The journal](../external-databases.md) has runs on a faster machine, where it was missed at 256 too.

### Through a proxy

`tools/benchmark/proxy.py` gives the transactions a second of 16 pgbench clients on one node, through a proxy. Direct clients are
durable programs with plain sockets, and native ones run without Perdure. These are three runs of 3 s, with disks in memory, on 32 cores that other work kept full.

| Load | Proxy | Direct | Native | Proxy over direct |
|---|--:|--:|--:|--:|
| `tpcb-like` | 373, 678, 784 | 688, 951, 789 | 2,335, 6,624, 20,523 | 0.54, 0.71, 0.99 |
| `tpcb-like`, prepared | 447, 815, 844 | 891, 1,068, 910 | 7,967, 16,015, 29,255 | 0.50, 0.76, 0.93 |
| `select-only`, prepared | 4,405, 4,008, 2,337 | 7,249, 6,805, 5,032 | 394,743, 404,389, 337,948 | 0.61, 0.59, 0.46 |
| One `INSERT` in autocommit, prepared | 2,487, 2,078, 2,191 | 8,355, 5,737, 5,802 | 89,432, 49,595, 96,176 | 0.30, 0.36, 0.38 |

The target is half the direct rate. The last row **misses** it, as does one run of `select-only`. [The journal](../postgres-sessions.md) has a better run, and a worse one.

## Many processes

One run of `tools/benchmark/commands.py`, on eight nodes. The host held the machine back by about a tenth.

| Seconds, for so many sleeping processes | 1 | 100 | 10,000 |
|---|--:|--:|--:|
| `run --count` | 0.03 | 0.07 | 0.36 |
| until all run | 0.05 | 0.47 | 8.5 |
| `ps` | 0.02 | 0.02 | 0.43 |
| `checkpoint` | 0.02 | 0.05 | 19 |
| after `kill -9`, until all run | 0.16 | 0.31 | 2.1 |
| `kill` | 0.02 | 0.03 | 1.1 |

## Large, busy and old processes

`tools/benchmark/checkpoints.py` runs two of a program on four nodes, and counts all replicas. Each figure is one run on a busy machine, with release 0.2.0's in brackets.

| Program | Each writes, MB/s | The site keeps, MB | A restart reads, MB |
|---|--:|--:|--:|
| Python updates a list of 500,000 parcels | 1.0 (8.6) | 207 (500) | 78 (104) |
| SQLite in memory | 0.75 (3.8) | 173 (346) | 68 (91) |
| OR-Tools routing, with `COUNT=6` | 2.8 (9.5) | 841 (1,093) | 487 (704) |

`tools/benchmark/images.py` kills a program's host process five times, while the site stays up. The first two rows are one run
at commit `2c8be31`.

| Process | Pause: median, p99, ms | Running again: best, worst, ms | Working set read, worst, ms |
|---|--:|--:|--:|
| 4 MiB | 0.14, 0.41 | 7, 36 | 36 |
| The same after an hour's checkpoints and writes | 0.12, 0.39 | 8, 36 | 36 |
| The same, using a whole core | 0.21, 0.40 | 13, 530 | 530 |
| 2 GiB | 1.4, 2.8 | 23, 244 | 1,631 |
| 2 GiB, writing 100 MB a second | 5.7, 9.5 | 52, 1,337 | 1,489 |

## Maintenance

```sh
sudo build/bin/perdure-lab run workloads/maintenance.toml --scale small --scenario replace-binary \
  --next-perdure build/tests/perdure-next --out run-1
```

One run of each scenario, at about commit `11964a2`, before release 0.1.0, with 1,000 processes in five racks making 5,000 calls a second. It had 16 cores of
an AMD EPYC with a load of 50 to 70, and memory for disks, so expect other figures on real machines. Every promise held,
and no call failed or timed out.

| Scenario | Took | Calls meanwhile: p99, worst | Moves | A move's pause: median, worst |
|---|--:|--:|--:|--:|
| `drain-rack` | 1.9 s | 45 ms, 225 ms | 200 away and 200 back | 63 ms, 411 ms |
| `rotate-key` | 4.0 s | 12 ms, 28 ms | none | |
| `replace-binary` | 15.7 s | 54 ms, 184 ms | 1,500 | 66 ms, 156 ms |

The pauses of `drain-rack` leave out 12 of its 400, which failed the checker's test of a quick move.

## Upgrading programs

These are from about commit `e45aa8e`, before release 0.1.0, on 16 cores of a machine that other work kept busy, with the site in memory.

| What | Time | How |
|---|---|---|
| An upgrade point with nothing asked | 10 to 14 µs, where `getppid` took 10 to 11 | `perdure run -- build/tests/programs/relay v1 time-points`, three times |
| 1,000 idle workers on four nodes, `--batch 100` | 21 s, or 1.6 s with `--watch 0`. A repeat takes 0.14 s | `relay v1 take` to `relay v2 take`, once each |
| The lab's 1,000 planners under load, 100 at a time, through a power cut of the site | 24 s, with no error, timeout or broken promise | `perdure-lab run workloads/upgrade.toml --scale small --scenario upgrade-power-cut`, once |

## Watching

Whole commands, as the median of five runs at about commit `6beb3e8`, before release 0.1.0.
The site had four nodes and its folders in memory, on 16 busy,
shared cores of an AMD EPYC. 10,000 copies of one small program all asked for one `flock`.

| Command | 1 process | 10,001 processes |
|---|---|---|
| `ps --stuck`, with none stuck | 16 ms | 22 ms |
| the same, with all stuck on the lock, on a dead server, or without a quorum | | 92, 107 and 95 ms |
| `inspect`, which in the large site names the lock's holder | 14 ms | 58 ms |
| `events`; and `events -n 0`, with 20,095 | 13 ms | 22 ms; 48 ms |

A core of 1 GiB of random bytes took 1.8 s and 70 MiB of memory, in each of three runs on one node.

## The dashboard

With 40,000 processes, of which 10,000 were idle and 30,000 had exited, on 24 nodes and 300 servers that shared
16 busy cores of an AMD EPYC, over loopback, at about commit `4012462`, before release 0.1.0:

| | |
|---|---|
| Opening the overview in headless Chromium, until it shows the count | 0.1 to 0.2 s |
| Opening the list | 0.7 s |
| The overview's JSON (median of 20) | 1.1 ms, 20 KB |
| A page of the list, filtered or sorted (medians of 20) | 2 to 6 ms, or 140 ms for the first after a pause |
| The command, with the overview open, and with the list | 0.7% and 1.8% of a core; 36 MB |
| Each node's loop, with no dashboard, the overview, and the list (12 s each) | 1.7%, 1.6% and 1.8% of a core |
| A scrape of one node's `/metrics` (median of 20) | 1.2 ms |

## The route planner

Each row is one native run at about commit `df6567b`, before release 0.1.0, on an AMD EPYC core of a busy machine, with
`--unrounded` for tai75a:

```sh
perdure-planner NAME.vrp --iterations 1000000 --seed 1
```

| CVRPLIB instance | Customers | Best known | Found | Gap | CPU time |
|---|--:|--:|--:|--:|--:|
| E-n31-k7 | 30 | 379 | 379 | 0 | 2.6 s |
| A-n32-k5 | 31 | 784 | 784 | 0 | 2.3 s |
| F-n45-k4 | 44 | 724 | 724 | 0 | 2.7 s |
| tai75a | 75 | 1618.36 | 1618.36 | 0 | 3.1 s |
| X-n101-k25 | 100 | 27591 | 27591 | 0 | 3.2 s |
| Loggi-n401-k23 | 400 | 336915 | 337694 | 0.23% | 5.6 s |
| X-n502-k39 | 501 | 69226 | 69348 | 0.18% | 5.2 s |
| X-n1001-k43 | 1,000 | 72355 | 73596 | 1.72% | 17.8 s |
