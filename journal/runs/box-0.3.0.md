# The main job at `box`, on the way to 0.3.0

Each commit ran in turn with release 0.2.0, three times, on a virtual machine of 32 AMD EPYC cores that ran nothing else. The disks were in memory.
The checker passed every run that is listed, with no false timeout. "Back" is the first two conditions of the time to resume.

```sh
sudo build/bin/perdure-lab run workloads/fenwick.toml --scale box --scenario site-restart --seed 3585 --out /dev/shm/run
```

## `site-restart`

| | 0.2.0 | `f79a814a` | 0.2.0, later | `85bd63b6` |
|---|--:|--:|--:|--:|
| Seeds | 29600; 24673; 14063 | 21363; 29084; 17944 | 8144; 32766; 17111 | 3585; 23746; 27634 |
| Restored, s | 1.49; 1.57; 1.61 | 1.50; 1.62; 1.61 | 1.61; 1.52; 1.48 | 1.40; 1.48; 1.35 |
| Back, s | 2.37; 2.56; 2.81 | 2.76; 3.04; 3.04 | 2.54; 2.52; 2.52 | 1.72; 1.79; 2.00 |
| Resumed, s | the same | never; 3.04; never | the same | 1.72; 1.79; **6.70** |
| p50, ms | 4.3; 3.6; 3.7 | 6.5; 7.0; 7.4 | 4.1; 3.3; 3.5 | 7.5; 6.7; 11.1 |
| p99, ms | 19; 12; 12 | 23; 27; 28 | 18; 11; 11 | 24; 20; 42 |
| Nodes' CPU a call, µs | 798; 799; 823 | 1,038; 1,028; 996 | 801; 801; 802 | 1,023; 1,043; 1,031 |
| Servers' CPU a call, µs | 261; 260; 266 | 223; 225; 214 | 264; 263; 265 | 194; 198; 197 |
| A node writes, MB/s | 35; 37; 37 | 51; 50; 50 | 34; 37; 36 | 45; 46; 44 |
| A node sends, MB/s | not reported | 25; 25; 25 | not reported | 20; 20; 20 |
| Added KiB a process | 642; 590; 598 | 1,044; 1,047; 1,047 | 651; 600; 599 | 776; 754; 786 |

`f79a814a` has replicated servers by default. `85bd63b6` adds [the server host](../server-host.md), [replay before live work](../restart-work.md)
and [the redo budget](../redo-budget.md). In its third run the machine waited longest for its host's cores.

**Restores are now the bottleneck:** the last ends at 1.4 s, and all else takes 0.3 to 0.7 s more. Steady calls cost more than under 0.2.0 in every figure but the servers' CPU.

## `rack-gone`

| | `f79a814a` | `85bd63b6` |
|---|--:|--:|
| Seeds | 3280 | 15044; 22162; 30272 |
| Back, s | 0.70 | 0.63; 0.67; 0.64 |
| The same with every server, s | 0.81 | 0.63; 0.67; 0.68 |
| Resumed, s | never | **never; 67.7; 68.1** |
| Survivors' p99, ms | 121 | 101; 99; 97 |

Two more runs of `f79a814a` gave no verdict within a limit of 230 s.

Latency takes over a minute to settle. Each run moved about 300 processes besides the rack's 266, so repair and balancing are the likely cause. That has not been checked.

## The release

These are the figures of `5577fd47`. The host was busy during the first run of each kind. Disk writes are what Linux charged the nodes.

| Site restart | Three runs | Release 0.2.0, run in turn | Target |
|---|--:|--:|--:|
| Seed | 16666; 20558; 9991 | 4646; 17790; 7240 | |
| Restored, s | 1.38; 1.45; 1.41 | 1.43; 1.52; 1.53 | |
| Back, s | 1.89; 1.88; 1.79 | 2.49; 2.34; 2.53 | |
| Time to resume, s | never; never; 11.1 | 2.49; 2.34; 2.53 | 1.5, **missed** |

| Lost racks | One, with its disks | One, for 40 s | Two at once | Target |
|---|--:|--:|--:|--:|
| Seed | 26257; 5969; 11847 | 31326 | 31909 | |
| Time to resume, s | 0.65; 0.67; 0.65 | 0.63 | 1.87 | 0.7 for one |
| Time to full service, s | 0.65; 0.68; 0.65 | 0.64 | 1.87 | 2.5 for one, 10 for two |
| Survivors' p99 latency, ms | 93; 71; 74 | 45 | 1,083 | 40, **missed** |
| Longest pause of a planned move, ms | no moves | 270 | 137 | 50, **missed** |

| Steady load, before the restart | Three runs | Release 0.2.0 | Target |
|---|--:|--:|--:|
| Median latency, ms | 27; 12; 9.8 | 3.8; 3.3; 3.5 | |
| p99 latency, ms | 174; 40; 32 | 16; 11; 12 | 15, **missed** |
| Nodes' CPU per call, µs | 1,019; 1,014; 1,005 | 788; 778; 811 | with the servers', 0.9 of 0.2.0's, **missed** |
| Servers' CPU per call, µs | 199; 198; 198 | 258; 259; 267 | |
| Disk writes per node, MB/s | 39; 44; 45 | 35; 37; 37 | 0.8 of 0.2.0's, **missed** |
| Network traffic sent per node, MB/s | 19; 20; 20 | not measured | |
| Added memory per process, KiB | 924; 762; 768 | 654; 597; 595 | 600, **missed** |

At `small`, it ran in turn with Restate 1.8.1 on 16 cores.

| | Perdure | Restate | Its median against our worst | Target |
|---|--:|--:|--:|--:|
| Time to resume, s | 1.43; 1.04; 1.04 | 10.1; 7.2; 7.4 | 5.2x | 7x, **missed** |
| CPU per call without servers, µs | 1,191; 1,052; 1,023 | 2,079; 2,064; 2,097 | 1.7x | 3x, **missed** |
| p99 latency, ms | 17; 12; 12 | 27; 19; 19 | 1.1x | 2x, **missed** |
| Peak calls a second, one ledger | 23,672; 26,586; 26,953 | 13,020; 14,335; 14,751 | 1.7x | 2x, **missed** |
| The same with four ledgers | 44,177; 46,211; 48,655 | | 3.1x | 4x, **missed** |

- [The work on settling](../settling.md) brought a lost rack from 68 s to 0.65 s. Its parts were not timed alone.
- [The later work on a restart](../restart-work.md) gained nothing that shows: back in 1.79 to 1.89 s. Settling was worse than at `85bd63b6`, but the two did not run in turn.
  In the release's three turns the cores waited 643, 65 and 21 s for their host, against 268, 2 and 3 s in the shorter turns of 0.2.0.
- At `small`, the release (seeds 22525, 27408, 12823) was back in 1.19, 1.04 and 1.04 s. [The baseline](baseline.md), in turn (seeds 22419, 31946, 6006),
  was back in 2.77, 2.57 and 2.80 s, and resumed in 2.77 s, 2.75 s and never. Its p99 was 24, 24 and 22 ms, and its CPU 1,510, 1,546 and 1,529 µs a call.
