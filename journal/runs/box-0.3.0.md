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

[Performance](../../docs/performance.md) has the figures of `5577fd47`.

- [The work on settling](../settling.md) brought a lost rack from 68 s to 0.65 s. Its parts were not timed alone.
- [The later work on a restart](../restart-work.md) gained nothing that shows: back in 1.79 to 1.89 s. Settling was worse than at `85bd63b6`, but the two did not run in turn.
  In the release's three turns the cores waited 643, 65 and 21 s for their host, against 268, 2 and 3 s in the shorter turns of 0.2.0.
- At `small`, the release (seeds 22525, 27408, 12823) was back in 1.19, 1.04 and 1.04 s. [The baseline](baseline.md), in turn (seeds 22419, 31946, 6006),
  was back in 2.77, 2.57 and 2.80 s, and resumed in 2.77 s, 2.75 s and never. Its p99 was 24, 24 and 22 ms, and its CPU 1,510, 1,546 and 1,529 µs a call.
