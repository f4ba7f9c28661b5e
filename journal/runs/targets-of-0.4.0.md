# The targets of 0.4.0, and what was measured

**Few targets are met.** A call costs about four fifths of the CPU that it did in 0.3.1, and latency has about halved at `box`, but recovery is no quicker. At `box` a restart is 0.1 s slower, and at full size one restart has passed the checker.
A target counts as met only if the worst run meets it. The targets ask for five runs at `box`, and we made three of each scenario.

All but the full site ran on a virtual machine with 32 AMD EPYC cores and 128 GiB that did nothing else. The builds took turns, and the later lab drove both, with disks in memory.
**The checker passed every one of those runs, with no false timeout.** Four commits were measured, and none is the release's last: `0fc94966`, `07bfa4db`, `820af27f` and `3f7cf836`, in that order.

## Every target

### At `box`

| Figure | Target | Goal | Measured | Commit | Met |
|---|--:|--:|--:|---|---|
| Time to resume, site restart, s | 1.3 | 0.8 | 1.95; 1.94; 1.96 | `3f7cf836` | no |
| Time to full service, rack loss, s | 0.6 | 0.4 | 0.58; 0.66; 0.56 | `820af27f` | no |
| The same with its disks gone, s | 0.6 | 0.4 | 9.9; 0.59; 0.59 | `820af27f` | no |
| Failovers after a stall of 300 ms | 0 | | 0; 0; 0 | `820af27f` | yes |
| p50 of a call, ms | 4 | 2.5 | 4.8 to 7.9 | `820af27f` | no |
| p99 of a call, ms | 15 | 8 | 13 to 22 | `820af27f` | no, though seven runs of nine did |
| Survivors' p99 in a rack's loss, ms | 40 | 20 | 56 to 85 | `820af27f` | no |
| The longest pause of a planned move, ms | 100 | 20 | 173, in one run of `drain-rack` with 532 moves and a median of 64 | `3f7cf836` | no |
| CPU for a call, over 0.3.1's | 0.7 | 0.45 | 0.79; 0.85 | `820af27f` | no |
| A node writes, MB/s | 30 | 20 | 32.2 to 32.8 | `820af27f` | no |
| A node sends, MB/s | 16 | 12 | 16.5 to 16.7 | `820af27f` | no |
| Memory added to each process, KiB | 700 | 500 | 694 to 705 | `820af27f` | no |

### At `site`

These are from [the last four runs on 150 hosts of four cores](three-hundred-nodes.md#the-three-scenarios-before-release-040). Three ran `3f7cf836` on one set of hosts, and the second restart ran `94509276` on slower ones.

| Figure | Target | Goal | Measured | Met |
|---|--:|--:|--:|---|
| The checker, in `site-restart`, `rack-gone` and `storm` | passes all | | passed one restart of two; failed the other two scenarios | no |
| False timeouts | 0 | | 355 in `storm`, and none in the others | no |
| Site restart: back; p99 after | 2.5 s; 50 ms | resumed in 1 s | 78.5 and 61.4 s; not reached | no |
| Rack gone: back; p99 after | 1 s; 50 ms | resumed in 0.4 s | 46.7 s; 5.0 s | no |
| p50; p99 before the fault, ms | 10; 50 | 5; 20 | 52 to 194; 991 to 9,676 | no |
| Silences, seedings and changes of members with no fault | 20 | 0 | 46, 149 and 195 before the first restart's cut | no |
| The first start of 40,000 processes, s | 40 | 10 | 41; 38; 35; 75 | no |
| Time until back with 1,000 nodes, over that with 300 | 1.5 | 1.1 | **not run** | |

### Real planners

| Figure | Target | Goal | Measured | 0.3.1, in turn | Commit | Met |
|---|--:|--:|--:|--:|---|---|
| Back after the site is killed, s | 1.2 | 0.8 | 1.07; 0.71; 1.03 | 1.49; 1.74; 1.40 | `0fc94966` | yes |
| Back after a node is killed, s | 0.8 | 0.5 | 1.16; 1.01; 1.00 | 1.08; 1.30; 1.70 | `0fc94966` | no |
| A JVM that rewrites 300 MB: after the site is killed, s | 3 | 1.5 | 5.24; 6.09; 6.42 | 6.29; 4.94; 3.45 | `0fc94966` | no |
| The same after a node is killed, s | 3 | 1.5 | 3.92; 2.49; 3.46 | 3.91; 4.80; 5.25 | `0fc94966` | no |
| Memory of an idle planner, MB | 25 | 5 | 4.1; 4.1; 4.1 | not run | `07bfa4db` | yes, and the goal |
| Its time to wake, ms | 50 | 10 | 50; 48; 60 | not run | `07bfa4db` | no |
| 133 idle planners: from a restart until each has answered, s | 5 | 2 | 5.08; 3.96; 4.08 | not run | `07bfa4db` | no |
| A repeated start of a Python planner, s | 0.7 | 0.3 | 0.77; 0.64; 0.67 | 0.98; 1.29; 1.00 | `0fc94966` | no |
| What the site writes for it, MB | 20 | 2 | 14.4; 1.6; 1.6 | 1.9; 2.1; 1.7 | `0fc94966` | yes |
| Time of a routing search, over native | 1.07 | 1.02 | 1.09; 1.17; 1.21 | 1.13; 1.14; 1.13 | `07bfa4db` | no |
| Time of a job-shop search, over native | 1.07 | 1.02 | 1.13; 1.13; 1.14 | 0.88; 1.09; 1.14 | `07bfa4db` | no |
| Reading a large file on a mount, MB/s | 120 | 1,000 | 102; 84; 88 | 100; 94; cut off | `0fc94966` | no |
| A read-only `open` and `close` there, ms | no commit | cached | 1.93; 1.73; 2.23 | 2.07; 1.83; cut off | `0fc94966` | no gain in time; commits were not counted |

### Against Restate

Each figure is how many times better our worst run is than Restate's median run, at `07bfa4db`.

| Figure | Target | Goal | Measured | Without our first run | Met |
|---|--:|--:|--:|--:|---|
| Time to resume, site restart | 7x | 10x | none, since one run never settled | 5.1x | no |
| CPU for a call, without the servers | 2.5x | 4x | 1.5x | 2.2x | no |
| p99 of a call | 2x | 3x | 0.12x | 1.4x | no |
| Peak calls a second, one ledger | 2x | 4x | 1.7x | 1.7x | no |
| The same with four ledgers | 4x | 8x | 3.2x | 3.2x | no |

## A restart at `box`

| Seeds 101610; 101611; 101612 | 0.3.1 | `3f7cf836` |
|---|--:|--:|
| Restored, s | 1.44; 1.37; 1.32 | 1.56; 1.43; 1.52 |
| Back, s | 1.79; 1.65; 1.67 | 1.76; 1.79; 1.77 |
| Time to resume, s | 11.2; 1.65; 1.67 | 1.95; 1.94; 1.96 |
| p99 after, ms | 33; 25; 23 | 15; 16; 17 |
| p50, ms | 25; 8.5; 8.9 | 5.0; 5.0; 5.7 |
| p99, ms | 111; 25; 26 | 14.2; 14.3; 16.8 |
| CPU for a call, µs | 1,389; 1,344; 1,336 | 1,137; 1,134; 1,144 |
| A node writes, MB/s | 47.1; 50.2; 49.6 | 32.8; 32.9; 32.7 |
| A node sends, MB/s | 20.3; 20.2; 20.2 | 16.5; 16.6; 16.5 |
| Added KiB for a process | 953; 759; 776 | 696; 709; 696 |
| The cores' wait for their host, s | 21; 4; 2 | 3; 2; 6 |

**Against 0.3.1's two quiet runs, the site is back 0.1 s later and resumes 0.3 s later.** We did not find the cause. A busy node now checkpoints every 5 s and not every 3, and [redone bursts are a restart's largest item](../restart-account.md).

## An hour of faults

`random` in `workloads/faults.toml` ran at `small` for an hour, with seed 101002 and disks in memory. It had priority on a host whose load reached over 400. The build had the changes of `20f9119a` and `c41045ac`, but not the later ones to timeouts and checkpoints.

**Every promise held** in 21.5 million calls, through 65 power cuts and the other kinds of fault. **Six of 95,161 timeouts were false,** and were not traced. Calls found a lease ended 3,655 times.

| | First third | Second | Last |
|---|--:|--:|--:|
| Memory, MiB | 1,312 | 1,372 | 1,620 |
| Descriptors | 7,770 | 7,435 | 7,756 |
| Disk, MiB | 24,934 | 25,561 | 24,743 |

So **memory was not flat** by the lab's rule. Samples swung between 0.8 and 2.5 GB with the faults, and were down to 1.1 to 1.5 GB in the last minutes, so the run neither shows a leak nor rules one out.
An earlier attempt, with seed 101001, ended with no verdict after 25 minutes, when the 45 GB that we had given its disks were full.

## Racks and stalls at `box`

```sh
perdure-lab run workloads/fenwick.toml --scale box --scenario rack-gone --seed 101400 --out /mnt/lab/run
```

In each round, 0.3.1 ran `rack-gone`, and then `820af27f` ran all three scenarios. The time ran out for 0.3.1's third run.
The cores waited 129 and 7 s for their host in 0.3.1's two turns, and 29, 13 and 15 s in the later build's, which were twice as long.

| | 0.3.1, `rack-gone` | `rack-gone` | `rack-loss` | `hiccup` |
|---|--:|--:|--:|--:|
| Seeds, from | 101400 | 101400 | 101410 | 101420 |
| Back, s | 0.76; 0.65 | 0.70; 0.59; 0.59 | 0.58; 0.65; 0.56 | |
| Time to resume, s | never; 0.65 | 10.0; 0.59; 0.59 | 0.58; 0.65; 0.56 | 0.08; 0.09; 0.04 |
| Time to full service, s | never; 0.66 | 9.87; 0.59; 0.59 | 0.58; 0.66; 0.56 | 0.08; 0.09; 0.04 |
| The rack's return, s | | | 0.22; 0.29; 1.18 | |
| p99 after, ms | 76; 21 | 25; 15; 15 | 16; 17; 15 | 15; 12; 12 |
| Survivors' p99, ms | 130; 80 | 56; 69; 71 | 74; 85; 56 | |
| Failovers | 266; 266 | 266; 266; 266 | 266; 266; 266 | 0; 0; 0 |
| p50, ms | 27; 9.4 | 7.9; 5.0; 4.8 | 4.9; 4.9; 5.0 | 5.6; 5.1; 5.2 |
| p99, ms | 102; 28 | 22; 14.2; 13.1 | 13.4; 13.5; 13.3 | 16.5; 14.6; 14.9 |
| Nodes' CPU for a call, µs | 1,211; 1,132 | 934; 943; 945 | 961; 961; 973 | 956; 949; 937 |
| Servers' CPU for a call, µs | 209; 197 | 192; 189; 193 | 190; 194; 196 | 191; 186; 188 |
| A node writes, MB/s | 46.2; 49.4 | 32.2; 32.6; 32.8 | 32.8; 32.5; 32.7 | 32.8; 32.7; 32.7 |
| A node sends, MB/s | 20.2; 20.2 | 16.5; 16.6; 16.5 | 16.5; 16.5; 16.7 | 16.5; 16.6; 16.5 |
| Added KiB for a process | 804; 777 | 696; 704; 704 | 705; 697; 703 | 700; 694; 699 |

- **The run that took 9.9 s was not traced.** It was back in 0.70 s, so slow windows set its time. Its latency before the fault was also the worst of the nine.
- **Wrong guess.** We expected the rack's return to move processes home, as it did under 0.3.0, and so to time a planned move. The lab reported no move in any run.
  `drain-rack` in `workloads/maintenance.toml` forces moves, but there was no time left for it on a quiet machine.

## Restate

The lab ran `site-restart` at `small` on CPUs 0 to 15, with seeds 101430 to 101432. Restate 1.8.1 had the same CPUs in its turns, with 1,000 workflows in Node.js that each made a durable step every 200 ms.
It kept one copy on a real disk, and was killed and restarted with a warm cache. Its steps called a ledger that keeps nothing on disk, and whose CPU time is not counted.
The peaks had 256 callers and a real disk, and ours are from `UP=--one-machine tools/benchmark/calls.py peak`.

| | `07bfa4db` | Restate |
|---|--:|--:|
| Back, s | 2.42; 1.23; 1.16 | |
| Time to resume, s | never; 1.40; 1.40 | 6.95; 7.30; 7.08 |
| p50, ms | 21.6; 4.2; 4.4 | 6.3; 6.6; 6.3 |
| p99, ms | 123; 9.9; 10.6 | 15.0; 16.1; 14.4 |
| CPU for a call without servers, µs | 1,493; 945; 1,026 | 2,264; 2,078; 2,255 |
| Calls that a ledger had to recognise as repeats | | 12; 14; 24 |
| Peak calls a second, one ledger | 26,897; 25,164; 27,036 | 14,320; 14,951; 15,280 |
| The same between only two accounts | 62,525; 47,664; 53,769 | |
| The same with four ledgers | 54,295; 48,112; 49,014 | |
| The cores' wait for their host in the whole turn, s | 198; 4; 3 | 3; 15; 14 |

A turn also held the benchmarks below, so we cannot show that the wait of 198 s fell in the run that never settled. The rest of that turn was about as fast as the other two.

**The site is back no sooner at `small` than [under 0.3.0](box-0.3.0.md#the-release),** which took 1.04 to 1.19 s on another day. The peaks have not moved either.
One ledger takes twice as many transfers between two accounts as among 1,000, which suggests that the accounts' storage limits the peak. That was not profiled.

## Other loads

The three loads ran side by side at `small`, on ten CPUs each, with seeds 101440 to 101442. Their scenario had `warm_s = 20` and `measure_s = 30`, and no steps.
`skewed.toml` was written for this comparison, so nothing had been tuned to it.

| | Build | `chatty.toml` | `bulky.toml` | `skewed.toml` |
|---|---|--:|--:|--:|
| p50, ms | 0.3.1 | 3.9; 4.1; 4.3 | 6.1; 6.2; 6.2 | 5.6; 5.8; 6.0 |
| | `07bfa4db` | 4.3; 4.3; 4.3 | 6.3; 6.1; 6.1 | 4.7; 4.7; 4.7 |
| p99, ms | 0.3.1 | 11.4; 10.8; 11.3 | 50; 23; 25 | 17.6; 15.5; 16.4 |
| | `07bfa4db` | 9.3; 9.1; 9.4 | 23; 22; 25 | 13.1; 12.7; 12.9 |
| CPU for a call with servers, µs | 0.3.1 | 934; 952; 964 | 2,721; 2,687; 2,733 | 1,276; 1,314; 1,341 |
| | `07bfa4db` | 677; 699; 712 | 2,123; 2,098; 2,185 | 1,063; 1,054; 1,081 |
| A node writes, MB/s | 0.3.1 | 20.1; 19.5; 19.5 | 79; 78; 80 | 43; 42; 43 |
| | `07bfa4db` | 14.0; 13.8; 13.9 | 62; 61; 61 | 35; 33; 35 |
| A node sends, MB/s | 0.3.1 | 5.2; 5.2; 5.2 | 39; 39; 39 | 17.3; 17.3; 17.5 |
| | `07bfa4db` | 3.9; 3.9; 3.9 | 34; 34; 34 | 16.2; 16.1; 16.3 |
| Added KiB for a process | 0.3.1 | 2,009; 1,800; 1,843 | 888; 892; 876 | 1,097; 1,071; 1,060 |
| | `07bfa4db` | 1,884; 1,869; 2,100 | 1,001; 996; 981 | 1,096; 1,131; 1,083 |

The gains in CPU time and writes hold on all three, at 0.71 to 0.81 of 0.3.1's medians. The median call is no quicker in two of them, and **`bulky.toml` takes 12% more memory.**

## Planners

Each round ran `tools/benchmark/planners.py --solvers FOLDER --runs 1 PART`.

At `0fc94966`, `busy` ran on CPUs 0 to 15 and a real disk, while `jvm` ran on the others with its disks in memory, and so with no cold caches. `start` and `read` then ran alone on the real disk.
A limit on time cut off one of 0.3.1's runs of `read`. A native start took 0.17 to 0.26 s. The JVM's runs vary too much to tell whether its restart has become slower.

At `07bfa4db`, `fleet` ran on CPUs 0 to 15 and a real disk. `solve` ran on the others during the fleet's first start, with seeds 101450 to 101452, and under 0.3.1 it ran alone.
Each ratio is of one search to one native search, whose lengths were not kept. One ratio of 0.88 shows how much they vary.
The fleet did not run under 0.3.1, where it does not fit. Its node had two cores and was set to 8 GiB, but the host's page cache was not limited. Memory is the proportional set size.

| 133 planners with tables of 100 MiB | Three runs |
|---|--:|
| The first start, s | 73; 72; 72 |
| From a restart until each has answered one message, s | 5.08; 3.96; 4.08 |
| The CPU time of them and their node until then, s | 9.1; 7.2; 7.3 |
| Memory of each just then, MB | 10.6; 10.5; 10.4 |
| Until each has then planned and paid for a job, s | 3.7; 3.1; 3.6 |
| From their rack's loss until each has answered one message, s | 6.1; 5.9; 5.8 |
| From a restart amid jobs until all are done, s | 12.7; 10.8; 11.4 |
| From a rack's loss amid jobs until all are done, s | 11.2; 13.3; 13.1 |
| Until each has read and checked all its table, s | 26; 25; 25 |
| Times that one was stopped for memory | 100; 92; 68 |
| Jobs, each paid once | 399; 399; 399 |

The restart keeps the node's two cores about 90% busy, so only less work for each planner will shorten it.

## The gateway and a system call

`gateway.py 3 200` ran at `07bfa4db`, on 16 CPUs and a real disk, for 3 s a row. The gateway should add at most 2 ms, and does until it is saturated.

| Load | Enqueues a second | The gateway adds: p50, ms | p99, ms |
|---|--:|--:|--:|
| One client | 1,034; 943; 1,095 | 0.10; 0.12; 0.10 | 0.26; 0.25; 0.24 |
| 100 a second, from 10 clients | 100; 100; 100 | 0.31; 0.36; 0.27 | 0.56; 0.54; 0.43 |
| 10,000 a second, from 1,000 clients | 9,991; 9,995; 9,909 | 0.20; 0.21; 0.22 | 1.91; 1.95; 1.84 |
| 200 clients | 22,019; 22,998; 21,456 | 2.17; 2.02; 2.03 | 5.64; 5.74; 5.30 |
| One client, while 200 wait | 1,054; 1,196; 1,063 | 0.10; 0.09; 0.10 | 0.22; 0.19; 0.22 |

A write of 32 bytes to `/tmp` took 41.9, 42.5 and 42.8 µs, against 1.3 to 1.5 µs natively. [Before 0.1.0](early-benchmarks.md#debians-programs-and-single-operations) it took 23 µs on another machine.
No older build ran in turn, so we do not know whether it has become slower. A write to a mount was not timed.
