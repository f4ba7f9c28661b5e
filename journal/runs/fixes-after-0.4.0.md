# What the fixes after 0.4.0 cost

## The main job

`site-restart` at `box` ran on 32 AMD EPYC cores that did nothing else, with disks in memory. Release 0.4.0 (`82a8fbac`) and `9ee8b650` took turns, each under its own lab.
That commit has the fixes of reads, fleets, descriptors, keys, tokens, leases, timeouts and leftovers. It lacks most of those to the proxy and the operator's tools, and the later mends of regressions.
The checker passed all six runs, and no call timed out falsely.

| Seeds 111100; 111101; 111102 | 0.4.0 | `9ee8b650` |
|---|--:|--:|
| Back, s | 1.82; 1.86; 1.80 | 1.80; 1.74; 1.77 |
| p50, ms | 6.7; 5.5; 6.8 | 4.8; 4.8; 6.6 |
| p99, ms | 21; 16; 20 | 13; 13; 20 |
| CPU for a call, µs | 949; 967; 943 | 939; 850; 941 |
| A node writes, MB/s | 32.5; 32.2; 32.3 | 32.5; 32.3; 32.1 |
| A node sends, MB/s | 16.7; 16.5; 16.4 | 16.5; 16.5; 16.5 |
| Added memory for a process, KiB | 716; 694; 700 | 703; 702; 693 |

No cost shows. No fix aimed at speed, so the small differences are not claimed as gains.

## With the later fixes

`2e5c310a` took turns with 0.4.0 in the same way. It also has [the work on the restart's tail](the-restarts-tail.md), and the fixes for slow links, full memory and slow disks. The checker passed all six runs.

| Seeds 90200; 90201; 90202 | 0.4.0 | `2e5c310a` |
|---|--:|--:|
| Back, s | 1.84; 1.82; 1.91 | 2.23; 2.25; 2.20 |
| Time to resume, s | 2.02; 2.01; 2.01 | 2.23; 2.25; 2.20 |
| p50, ms | 8.9; 5.5; 5.1 | 4.7; 4.6; 4.7 |
| p99, ms | 28; 16; 14 | 14; 13; 14 |
| CPU for a call, µs | 1,149; 1,143; 1,150 | 1,439; 1,423; 1,442 |
| A node writes, MB/s | 32.0; 32.3; 32.5 | 32.6; 32.5; 32.6 |
| A node sends, MB/s | 16.8; 16.5; 16.6 | 16.6; 16.6; 16.6 |

**A call costs 25% more CPU, and the site is back 21% later.** Nodes use 27% more, and servers 18%. Up to 15 points of the CPU had come with the work on the tail. Neither rise has been traced.

## Three scenarios with false timeouts forbidden

These ran once each at `small`, on the same machine and commit, with `forbids_false_timeouts`. The check of P13 was then [looser than it is now](../notices-of-renewals.md).

| Scenario | Seed | Checker | False timeouts | Back, s | p99 before the fault, ms |
|---|---|---|--:|--:|--:|
| `site-restart` | 111200 | passed | 0 | 0.76 | 8.9 |
| `rack-gone` | 111201 | passed | 0 | 0.49 | 9.1 |
| `storm` | 111202 | passed | 0 | 0.12, from the last late server | 40 |

In the round that held `storm`, the cores waited 217 s for their host, against 2 to 9 s in the others. Nothing ran at full size, so the false timeouts of that size are not shown to be gone.

## Costs outside the main job

These were seen on a busy machine, in single runs.

| Fix | Cost |
|---|---|
| A write to a mount drops what was read ahead | `sed`, `awk`, `tr`, `tar` and `dd bs=4k` take 10.5 s for 16 MiB within a mount, against about 1 s. `dd bs=512` is about 70 times slower. `cp`, `cat` and `gzip` are as before |
| A private name stays reserved until its removal is committed | Making and removing a temporary file on a personal site takes 0.9 ms, against 0.35 |
| A gateway serves from no copy of the tokens that is over a second old | Requests stall for 1.9 to 4.0 s when the leader of the tokens' shard freezes |

The first is the one to win back. A write's reply could say whether the file that is being read has changed, so that the bytes read ahead can stay. That was not built.
