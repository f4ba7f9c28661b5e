# What cheaper nodes and quieter restarts gain

## The question for separate hosts

One machine hides what packets and syncs cost, and its nodes all run at one speed. At `thirty` of `workloads/growing.toml`, on 15 hosts of four cores, earlier releases had no slack and broke P3.
Do the smaller checkpoints, the log's direct writes, the failure detector and the new placement give it slack, and how soon is it back from a real power cut, in turn with 0.3.1 on the same hosts?
Fewer hosts would not do: the rack rule and the spreading of copies need more than 16 nodes.

A second question came from those runs: the last processes came back later than under 0.3.1. Which change does that? It shows only on full hosts with real disks and tunnels, so it needs the same size.

## `thirty`

**It still has no slack, and one slow host still breaks promises about time.** No run lost or repeated anything, or had a false timeout. None settled.

These are `site-restart` with real cuts, in the order in which they ran, all under the later lab. The hosts were virtual, their speeds differed, and traffic went through tunnels with a round trip of 2 ms.
The first four runs shared one set of hosts, and the last two another. "New" is `e0a10a6a` on the first set, and `226ce7a6` with no switch on the second.

| | New | 0.3.1 | New | 0.3.1 | New | 0.3.1 |
|---|--:|--:|--:|--:|--:|--:|
| Seed | 81500 | 81500 | 81501 | 81501 | 81511 | 81511 |
| The worst host's stolen time before the cut, % | 50 | 46, then 12 | 11, and 60 later | 65 | 19 | 13 |
| Checker | **P3 2,143; P9 119; P10 37** | **P3 274** | **P3 1,705; P9 134** | **P3 4; P10 34** | passed | passed |
| All 4,000 running, s | over 30 | 6.9 | 16.1 | 5.6 | 4.4 | 5.2 |
| Back, s | 38.6 | 43.0 | 35.7 | 60.3 | 64.5 | 49.1 |
| p50; p99 before the cut, ms | 100; 7,271 | 77; 1,444 | 64; 5,083 | 123; 5,375 | 35; 356 | 30; 295 |
| CPU for a call, µs | 1,038 | 1,183 | 1,014 | 1,178 | 991 | 1,107 |
| A node writes; sends, MB/s | 35; 17 | 45; 20 | 36; 17 | 48; 22 | 42; 17 | 44; 20 |
| A node's disk writes a second | 1,405 | 1,567 | 1,350 | 1,488 | 1,439 | 1,589 |
| Calls that found a lease ended | 167 | 13 | 807 | 57 | 0 | 0 |
| Processes on a machine, least to most | 50 to 182 | 133 to 134 | 68 to 183 | 0 to 166 | 83 to 185 | 133 to 134 |

The first violations were of P3, such as "plan-1 had no checkpoint for 26.4 s of fault-free running". In the third run, two processes never drained, each with a journal write that "never ended".
One host lost 60% of its time then, and was shedding all its shards. Whether those writes were only slow was not found out.
The last run's real cut came about 20 s after its parts had stopped, so the kernel may have saved unsynced writes.

- **A call costs 0.86 to 0.90 of the CPU, and that is too little.** Hosts with little stolen time were still only 15 to 25% idle.
  In the first run such a host spent about 0.85 cores in nodes, 0.8 in programs, 0.25 in servers, 0.75 on virtual I/O and 0.45 on its tunnel. Disk writes a second fell by only a tenth.
- **With a slow host the new code broke P3 far more often than 0.3.1.** The slow host's share differed between the runs, so this is no clean comparison. But 0.3.1 broke it only 4 times with the slowest host of all, which it emptied, probably by a quarantine.
  The new code moves a shard only to a node that will stay under a load of 0.75, and few were. Its quarantine also waits for a quiet site. In the first run the slow host still had 11 of its 18 shards at the restart. In the third it was given two more shortly before it became slow, and shed in earnest only a minute after that.
  That is the likeliest cause, and has not been tested.
- **Shedding also acts where it gains nothing.** In the first run it began 15 s into the fleet's first start, and one node ended with 13 shards against 9. In the fifth it left 83 to 185 processes on a machine.
- **"Back" is set by later moves,** in every run but the first. A planned move that takes over a second counts as time down, and on these hosts some do. The row above it is from the judge's count of running processes.
- **The second question has no answer.** The late tail did not return on the second set of hosts. A further restart there, seed 81510, had two hosts that lost 27 and 46% of their time, and all were running after 7.1 s. It was stopped then, unchecked.
  So none of the six switches in `226ce7a6` was tried.

One `rack-loss` of the new code, seed 81512, passed the checker. The rack's 800 processes were restored after 1.9 s and back after 8.0 s, since the other hosts had no room for a quarter more work. The p99 after that was 1,409 ms.

## `box`

`site-restart` on 32 cores with disks in memory. Release 0.3.1 and `b1ca69f5` ran in turn, both under the later lab. The checker passed all six runs, with no timeout.
In the second round the machine's cores waited for their host for 196 and 139 s, against 3 to 10 s in the others.

| Seeds 81410; 81411; 81412 | 0.3.1 | `b1ca69f5` | Target |
|---|--:|--:|--:|
| Back, s | 1.76; 2.36; 1.88 | 2.02; 2.31; 1.93 | |
| Time to resume, s | 2.71; never; 10.96 | 2.02; never; 1.99 | 1.3 |
| p99 after, ms | 31; 151; 35 | 15; 63; 17 | |
| p50, ms | 11.5; 26.6; 13.0 | 5.9; 13.5; 6.7 | 4 |
| p99, ms | 59; 142; 46 | 22; 58; 24 | 15 |
| CPU for a call, µs | 1,340; 1,350; 1,280 | 1,192; 1,234; 1,213 | 0.7 of 0.3.1's |
| A node writes, MB/s | 49.7; 47.5; 48.9 | 43.5; 42.4; 43.2 | 30 |
| A node's disk writes a second | 1,277; 999; 1,193 | 1,357; 1,105; 1,320 | |
| A node sends, MB/s | 20.7; 20.2; 20.4 | 16.7; 16.8; 16.8 | 16 |
| Added memory for a process, KiB | 922; 816; 783 | 728; 724; 719 | 700 |

Latency has halved, and on a calm machine the site now settles as soon as it is back. **Every target is still missed, and it is back no sooner:** in the calm rounds, 0.26 and 0.04 s later.
The likely cause is that a busy node now redoes more, since [the redo budget](../redo-budget.md) spends only idle cores. The first second of load also had about 3,300 slow calls, against 300 and 600, for a reason that was not looked into.

A node writes more here than the 36 MB/s that it did in a longer run, probably because the lab measures while young processes [still gather their working sets](../shortcuts.md).

An earlier series compared `599a7261`, before the failure detector, on seeds 81400 to 81402. Its first two rounds waited 186 to 978 s for the host, and 0.3.1 broke P3 in both, 3,047 and 5 times, while the later commit passed.
They were back in 32.3 and 6.0 s, against 3.2 and 3.2, but 0.3.1's runs waited three times as long. In the calm round, 0.3.1 was back in 1.67 s and resumed in 3.18, with a p99 of 41 ms. The later commit took 1.79 and 1.93 s, with 17 ms.

## The budget

In six runs of `test_a_call_stays_within_its_budget_of_bytes`, side by side, a call sent 24,900 to 25,700 bytes, so that budget fell from 29,500 to 28,000.
It wrote 67,900 to 74,600, which is no less than [before](../true-counters.md#the-budget), so that budget stays. The test's processes are young, and its cores mostly idle.
