# Faults on real processes, and on separate machines

**Problem.** The lab had one host and a director that struck every machine. Real power cuts need
separate machines, and a cut takes the recorder down with the site.

## Choices

**No director.** Each machine works out the same timeline from the seed. No channel for commands
has to survive the partitions. The price is fixed times for each stage.

**Stop first, cut afterwards.** A recorder that reads a socket loses its last milliseconds in a cut,
and an effect whose call is missing reads as a phantom. Tracing to a synced file would have changed
the stub and every call's timing. So a machine kills its parts with the network silenced, saves its
record, and has its power cut 3 to 5 s later. The cut still drops what was not synced, but the
kernel has had those seconds to write some of it back.

**A mix is made of scenarios.** A generator of free combinations would need its own model of what
the system survives. Dealing whole scenarios needs none. It never overlaps two of them, though.

**A failed sync is a preload.** The test kernel has neither dm-flakey nor fault injection.

## Runs

All have 120 processes of the reference workload. On one host the scale is `tiny`, the disks were in
memory, and the machine was heavily loaded. Each single scenario of `workloads/faults.toml` that was
written for one host passed, but for `frozen-rack` and `partition`, which ran only in mixes.

| Run | Faults for | Calls | Verdict | Memory (MiB), descriptors, disk (MiB), by thirds |
|---|---|---|---|---|
| `random` | 8 min | 389,086 | passed | 322 293 298; 2702 2708 2733; 2340 2416 2451 |
| `random`, seed 2 | 32 min | 1,428,437 | **P3, and P12 once** | 304 309 312; 2716 2882 2938; 2543 2600 2618 |
| `random`, seed 3 | 15 min | 669,391 | **P3** | 290 303 303; 2657 2859 2823; 2421 2572 2589 |
| `soak` | 15 min | 666,578 | **P3** | 343 396 399; 2851 3030 3155; 2331 2408 2433 |
| `overlap` | 2 min | 372,017 | passed, with every case of P11 | |
| `apart`, 12 machines | 31 min | 1,181,552 | **P3** | 546 565 549; 3647 3846 3875; 2457 2509 2520 |
| `apart`, seed 2, 12 machines | 9 min | 370,122 | passed | too few samples |
| `apart`, 12 machines, `3795b54` | 31 min | 1,185,918 | passed | 577 590 578; 3709 3878 3945; 2455 2502 2517 |
| `random` at `small`, `e921d40` | 60 min | 15,120,971 | **P9 and P10** | 870 848 810; 13498 12937 8505; 18252 20958 19838 |
| `random` at `small`, `2511962` | 60 min | 22,082,874 | **P3, P7, P8, P12 and P13** | 852 893 962; 14726 15643 15329; 22149 31457 32326 |
| `random` at `small`, `60815cf` | 60 min | 21,636,997 | passed | 774 822 868; 14539 15615 15251; 22254 31009 31503 |
| `random` at `small`, `6ae72c3`, with slow faults | 67 min | 22,868,480 | **P5, P8, P10, P11 and P12** | 877 939 920; 15384 16193 16117; 23820 25838 26104 |
| The same, `af04a91` | 67 min | 22,969,563 | **P10** | 1040 1078 1060; 15507 15981 16055; 20910 20825 20637 |

Only the last seven runs have the fix for P3 (`../bugs/early-faults.md`). In the others, every violation of P3 goes
if the lives that lasted under a second on a machine that had just woken are left out.

The 12 machines were virtual, and their host dropped unsynced writes at each cut. In the first of those runs
a machine's disk was wiped. In the other two the machine itself was replaced. The runs state a clock error
of 100 ms. In the first two the clocks were up to 72 ms apart. In the third they began 17 ms apart and ended
122 ms apart, so the checker's bounds were narrower than the truth. That run had one core a machine, and its
power went 1 to 11 s after the parts stopped. An attempt before it was abandoned, because we missed a cut.

**The P12 report** was the planner's fault. After `ESTALE` it attached again, and waited for the server before
it traced that step. It now attaches without waiting.

**The hour at `small`** had 1,000 processes and a real disk, beside compilers. Its first attempt was abandoned
after five minutes, because ext4 sweeps through a sparse image and the host's disk was filling. The next
gave no wrong answer, but parked 672 processes for good (`../bugs/early-faults.md`). No run at `tiny` had shown that:
it takes thousands of rotten blobs on one node.

A third attempt, with that fixed, gave no verdict. Other work filled the host's disk for a moment after 140 s, and
the recorder stopped without a word. We saw that after 44 minutes. The lab now ends such a run at its next step.

The fourth found two bugs in the system: a redone create's inode (P7, `../bugs/early-storage.md`) and a timeout that waited for a commit (P12). The
rest were the lab's: late stamps (P8), and disks that its own backups stalled (P3 and P13, `../bugs/early-faults.md` and `checker.md`). The fifth
has the same seed and the same recorded faults. It has no stalled disks, so only their regression tests show the fixes for P12 and P13.

**The hour with slow faults** (seed 2027, disks in memory, beside compilers) failed. P5, P8 and P11 were lost writes: after a power
cut, a storage server took its own for another program's and dropped them. That happened only on machines whose clock the lab had
stepped, which leaves file times as they were. The server now measures the file system's clock, and `stepped-clocks` in
`tests/e2e/test_lab.py` failed before that change.

**P12** was a full server: it answers reads between its refusals, and each answer started the timeouts over. A refused call now counts from when it
was sent (`full-disks` in `tests/e2e/test_lab.py`). Our first version also counted a refused hello, which the call simulator caught.

**P10** came back in a mix of 15 minutes, all in one `slow-disk`. Five servers and a node shared 5 MiB/s, and the servers fell 30 to 50 s behind, since each
write cost several of SQLite's pages and calls stopped for its checkpoints. The [redo log](../redo-log.md) ended that for queues and ledgers, or nearly. Two shards also had no quorum for
37 s: one replica was still refilling from the episode before, on a crowded host, when another lost its power.

**The first hour on the rebuilt call path** was stopped after 11 minutes, with 234 divergences. A stub that is frozen during a timed wait goes on through
`restart_syscall`, which its filter trapped, and the node served as a call of the program's. `frozen-racks` in CI had not been run on that code.

## Before release 0.1.0

The main job on one quiet host of 32 cores. `small` had its disks on the host's disk, and `box` in memory.

### `small`, beside the baseline

The tag `baseline` is commit `d357ead`. It and `4012462` ran in turn, each under its own lab.

| Scenario | Seed | Commit | Back, s | Resumed, s | Return, s | p50, p99, ms | Survivors' p99, ms | CPU a call, µs | Added KiB | False timeouts |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `site-restart` | 901 | `baseline` | 1.98 | 1.98 |  | 5.46, 43.4 |  | 1,484 | 573 | 0 |
| `site-restart` | 902 | `baseline` | 1.92 | 1.92 |  | 4.04, 79.5 |  | 1,495 | 590 | 361 |
| `site-restart` | 903 | `baseline` | 1.97 | 1.97 |  | 5.77, 2,383 |  | 1,430 | 577 | 1,921 |
| `site-restart` | 901 | `4012462` | 0.989 | 2.14 |  | 4.09, 12.4 |  | 843 | 539 | 0 |
| `site-restart` | 902 | `4012462` | 1.07 | 2.06 |  | 7.39, 43.7 |  | 878 | 725 | 0 |
| `site-restart` | 903 | `4012462` | 1.05 | 2.01 |  | 4.45, 13.4 |  | 912 | 562 | 0 |
| `site-restart` | 904 | `4012462` | 0.966 | 2.11 |  | 5.97, 50.2 |  | 857 | 667 | 0 |
| `site-restart` | 905 | `4012462` | 1.1 | 1.1 |  | 4.04, 12.7 |  | 848 | 529 | 0 |
| `site-restart` | 901 | `1909f4c` | 1.34 | 1.34 |  | 6.78, 66.8 |  | 1,054 | 831 | 0 |
| `site-restart` | 902 | `1909f4c` | 1.09 | 1.09 |  | 5.26, 48.8 |  | 909 | 627 | 0 |
| `site-restart` | 903 | `1909f4c` | 1.04 | 1.04 |  | 4.66, 14.1 |  | 953 | 530 | 0 |
| `site-restart` | 904 | `1909f4c` | 1.23 | 1.23 |  | 5.05, 15.5 |  | 951 | 537 | 0 |
| `site-restart` | 905 | `1909f4c` | 1.18 | 1.18 |  | 4.18, 13.2 |  | 880 | 536 | 0 |
| `rack-loss` | 901 | `baseline` | 1.08 | 1.08 | 4.54 | 5.67, 55.8 | 145 | 1,410 | 570 | 667 |
| `rack-loss` | 902 | `baseline` | 1.06 | 1.06 | 4.53 | 3.88, 14.9 | 121 | 1,508 | 560 | 1,000 |
| `rack-loss` | 903 | `baseline` | 1.06 | 44.4 | 3.86 | 7.75, 267 | 138 | 1,373 | 575 | 759 |
| `rack-loss` | 901 | `4012462` | 0.802 | 0.802 | 0.911 | 4.98, 47.7 | 100 | 863 | 697 | 0 |
| `rack-loss` | 902 | `4012462` | 0.805 | 0.805 | 1.44 | 4.09, 12.1 | 79.9 | 857 | 535 | 0 |
| `rack-loss` | 903 | `4012462` | 0.794 | 0.794 | 1.03 | 4.13, 12.9 | 71.2 | 856 | 519 | 0 |
| `rack-loss` | 904 | `4012462` | 0.807 | 0.807 | over 35 | 6.06, 63.2 | 90.4 | 831 | 636 | 0 |
| `rack-loss` | 905 | `4012462` | 0.805 | 0.805 | 1.21 | 4.36, 19.5 | 88.5 | 894 | 881 | 0 |
| `hiccup` | 906 | `1909f4c` | no failover |  |  | 6.09, 67.2 |  | 892 | 592 | 0 |

- At `4012462` every server [stopped for a checkpoint](../kit-commit-cost.md#servers-in-step) 2 s after its launch. The later commit
  does not, and ran on its own, on another machine of the same kind.
- The returned rack's shards move home 20 to 50 s after its power does, and pause each process for about 50 ms. A move that is not
  back within 1 s counts as a time down. That is what "over 35" means: the load ended during the moves.
  The baseline's lab counted every move so, but its loads ended before any.
- The rack's waiting calls were answered within 1.5 s of its return.

### `box`

| Scenario | Seed | Commit | Back, s | Resumed, s | Return, s | p50, p99, ms | Survivors' p99, ms | CPU a call, µs | Added KiB | False timeouts |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `site-restart` | 911 | `4012462` | 2.69 | over 63 |  | 8.33, 43.9 |  | 894 | 542 | 0 |
| `site-restart` | 912 | `4012462` | 2.47 | 2.47 |  | 5.92, 25.2 |  | 893 | 498 | 0 |
| `site-restart` | 913 | `4012462` | 2.57 | 2.57 |  | 4.97, 20.1 |  | 927 | 502 | 0 |
| `site-restart` | 914 | `4012462` | 2.73 | over 67 |  | 6.96, 31.4 |  | 910 | 508 | 0 |
| `site-restart` | 915 | `4012462` | 2.46 | 2.46 |  | 6.09, 24 |  | 922 | 506 | 0 |
| `rack-loss` | 911 | `4012462` | 1.07 | 1.07 | over 49 | 6.22, 25 | 166 | 888 | 495 | 0 |
| `rack-loss` | 912 | `4012462` | 1.04 | 1.04 | over 35 | 5.22, 22.6 | 129 | 901 | 502 | 0 |
| `rack-loss` | 913 | `4012462` | 1.12 | 1.12 | over 35 | 8.46, 36.9 | 138 | 890 | 500 | 0 |
| `rack-loss` | 914 | `4012462` | 1.63 | over 85 | over 45 | 20.7, 86.8 | 169 | 895 | 504 | 0 |
| `rack-loss` | 915 | `4012462` | 1.02 | 1.02 | 12.8 | 5.22, 19.9 | 110 | 930 | 500 | 0 |

The load keeps about three quarters of the cores busy, so little is left when other tenants take some. They took most with seeds 911
and 914. The baseline [never settled at this scale](baseline.md). Half of a resume's CPU is the programs' own work, done again.

**The second** (seed 2027, disks in memory, beside compilers) kept every promise but P10, which broke 2,719 times.

**A checkpoint seemed younger than it was** (P3, `stepped-clocks`), when the wall clock was set back while it was being stored. It is now dated by the steady clock.

## On the rebuilt call path

Each has a fresh seed and its disks in memory. The host had 32 cores, and ran compilers and other tests meanwhile, so the times
say little about speed. "Load" is the range of its load average.

| Scenario | Scale | Commit | Seed | Load | Calls | Verdict | Failovers | Timeouts; false ones | Resumed, s | p50, p99, ms |
|---|---|---|--:|---|--:|---|--:|--:|--:|--:|
| `random`, 6 min | `tiny` | `349570d` | 87866 | 87 to 144 | 290,354 | passed | 495 | 9,661; 3 | | 4.9, 25 |
| `random`, 5 min, ThreadSanitizer | `tiny` | `61eb820` | 51703 | 46 to 96 | 284,340 | passed, with no report | 371 | 6,286; 0 | | 7.9, 42 |
| `steady` | `small` | `349570d` | 86837 | 85 to 116 | 594,687 | passed | 0 | 0; 0 | | 8.4, 37 |
| `site-restart` | `small` | `349570d` | 15587 | 88 to 117 | 615,798 | passed | 0 | 0; 0 | 4.8 | 8.1, 36 |
| `rack-loss` | `small` | `349570d` | 47306 | 114 to 146 | 833,881 | passed | 400 | 16,362; 0 | 7.6 | 8.1, 28 |
| `steady` | `small` | `1973444` | 56529 | 132 to 220 | 581,266 | passed | 0 | 0; 0 | | 13, 135 |
| `site-restart` | `small` | `1973444` | 91280 | 123 to 205 | 620,836 | passed | 0 | 0; 0 | 35 | 11, 62 |
| `rack-loss` | `small` | `1973444` | 18667 | 54 to 126 | 659,909 | passed | 269 | 12,762; 0 | 0.89 | 6.6, 21 |

- The three false timeouts came within 2 s of each other, 16 s into a `slow_link` of one rack. We did not show whether the link's queue or the busy host caused them.
- Only the first run reached every case of P11.
- In `site-restart` at `1973444` every process was ready after 1.9 s, but calls took 35 s to stay quick. The outside check shared the host,
  and all its cores were busy. We did not show that this was the cause.
- The sanitizer's build did not link at first, since the lab's noise program is static (`83075a1`).

## What the fixes cost, at `e9d58e8`

`site-restart` at `small`, in turn with release 0.1.0, each under its own lab. The host had 32 cores and nothing else to do, and the disks were in memory.
Every promise held, with no false timeout and no failover. The figures include the rebuilt call path, so they do not show the cost of any one fix.

| Commit | Seed | Resumed, s | p50, p99, ms | Nodes' CPU a call, µs | Servers' cores | Added KiB |
|---|--:|--:|--:|--:|--:|--:|
| 0.1.0 | 4921 | 1.13 | 4.03, 13.9 | 960 | 1.53 | 521 |
| | 29180 | 1.08 | 3.85, 12.2 | 953 | 1.55 | 502 |
| | 9832 | 1.06 | 3.89, 12.1 | 965 | 1.56 | 515 |
| `e9d58e8` | 29286 | 0.87 | 2.93, 8.60 | 805 | 1.12 | 611 |
| | 31534 | 0.88 | 2.80, 8.11 | 762 | 1.04 | 597 |
| | 17157 | 0.87 | 2.99, 8.94 | 831 | 1.15 | 589 |

An hour of `random` at `small` on that commit (seed 29990) was stopped after 270 s, with no verdict, since it starved other work on its host.

Twelve minutes of `random` at `tiny` on `b796cd4` (seed 12084, 613,341 calls, 845 failovers) kept every promise. 916 of its 16,707 timeouts were false.
The host's load was up to 170, and we did not show that this caused them.

## The main job at `small`, at `14ee8f6`

One run each, with disks in memory, on a host whose load other tests kept at up to 226. So latency did not settle, and says little.

| Scenario | Seed | Calls | Checker | Back, s | p50, p99, ms | False timeouts |
|---|--:|--:|---|--:|--:|--:|
| `site-restart` | 4728 | 683,475 | passed | 3.31 | 23, 183 | 0 |
| `rack-loss` | 3123 | 876,670 | passed | 1.62 | 27, 222 | 0 |
| `steady` | 16641 | 583,513 | passed | | 21, 187 | 0 |

## The main job at `box`, at `9c84475`

In turn with release 0.1.0, each under its own lab, on 32 cores with disks in memory. Other tenants of the host took cores:
"Taken" is the mean number that waited for it over each pair of runs. A blank under "Resumed" means that latency did not settle.

| Commit | Seed | Taken | Scenario | Checker | Back, s | Resumed, s | p50, p99, ms | Nodes' CPU a call, µs |
|---|--:|--:|---|---|--:|--:|--:|--:|
| 0.1.0 | 13890 | 2.7 | `site-restart` | **failed** | 2.64 | | 148, 2,470 | 835 |
| | | | `rack-loss` | **failed** | 4.97 | | 423, 3,185 | 816 |
| | 11038 | 1.2 | `site-restart` | passed | 2.66 | | 8.72, 37.8 | 848 |
| | | | `rack-loss` | passed | 1.42 | | 18.6, 1,074 | 828 |
| | 14036 | 1.0 | `site-restart` | passed | 2.73 | | 10.5, 63.5 | 885 |
| | | | `rack-loss` | passed | 1.14 | | 10.3, 179 | 851 |
| `9c84475` | 4597 | 3.1 | `site-restart` | **failed** | 3.54 | | 22, 4,324 | 706 |
| | | | `rack-loss` | passed | 1.18 | 1.18 | 10.7, 1,513 | 852 |
| | 31137 | 0.8 | `site-restart` | passed | 2.53 | 2.53 | 5.17, 20.8 | 772 |
| | | | `rack-loss` | passed | 0.89 | 58.5 | 5.79, 68.8 | 783 |
| | 10854 | 2.5 | `site-restart` | passed | 3.21 | | 74.5, 1,602 | 941 |
| | | | `rack-loss` | passed | 0.90 | | 6.62, 82.9 | 829 |

No run had a false timeout. We kept only these figures, so **we do not know which promise the failed runs broke**. They are those with most cores taken,
and had checkpoint ages with a p99 of 7.4 to 9.8 s, against 5.0 to 5.9 s in the others. That suggests P3, and does not show it.

An hour of `random` at `small` on `7616c3a` (seed 17992) was started, but its record was lost before anyone read a verdict.

## Open

- **P10 in that hour.** The late calls were in the `slow-disk` episodes that kept one rack at 5 MiB/s and 20 ms for 48 to 74 s. The longest took 78 s.
  Of the 2,719, about 2,600 went to five storage servers on those disks, all among the busiest, and 99 to one queue server. In a shorter run, a storage server
  there spent 80% of a thread in `fsync` of folders and files, and ext4's journal commits blocked its neighbours' writes for a third of the time. We have not shown
  that this is the cause. That hour also had 74,334 false timeouts.
  The redo log has since gone past the page cache (`032a527`). At `e82ecdf`, one rack as slow for 75 s passed twice at `small`, once with the busiest servers, with 2,717 and
  12,772 false timeouts. Those runs had young servers and no power cut, and the hour has not been run again.
  A short test could not show it. With a storage server's ext4 held to 5 MiB/s, 32 processes each wrote and synced 8 MiB. Ten were done after 39 s, one about every 3 s, and a neighbour's
  17 small syncs meanwhile took 2.5 s at most. So there calls were late only by what they themselves asked of the disk together. That disk had no added latency, and no node shared it.
- At a load of 250 to 360, with few cores to spare for the lab, runs at `tiny` never drained. One then also reported P1 and P4. Its final journals held the "lost"
  bytes, so we infer that its last lives had not finished their replays. The checker does not tell those apart.
- At a load of 200, `rack-loss` at `tiny` broke P12 once: six calls of a moved process timed out after 1.909 s of its 2 s. That was most likely
  [the checker's fault](../bugs/checker-shortens-a-life.md). In the same hour, a maintenance night had 7 `ENOLCK`.

- In the last hour, memory rose by 6% in each third. That counts as flat, but a longer run should show that it stops.
- In `soak`, descriptors rose by 4% from the second third to the last, and in the last `apart` by 2%. That
  counts as flat, but a longer run should show that it stops.

## Replicated servers at `box`, at 4debf289

A quiet host of 32 cores, with disks in memory. These are the runs of [the trial of weights](../weights.md), which had ended before each fault.
None settled: p99 never stayed within 50 ms for 30 s. None had a false timeout. Nodes and servers together cost 1,220 to 1,270 µs a call.

| Scenario | Seed | Checker | Processes ready, s | Every server probed, s |
|---|--:|---|--:|--:|
| `site-restart` | 532210 | passed | 2.42 | 4.60 |
| `site-restart` | 889475 | passed | 2.71 | 3.12 |
| `site-restart` | 803509 | passed | 2.88 | 3.31 |
| `rack-gone` | 446839 | **P13, three times** | 1.06 | 1.06 |
| `rack-gone` | 558655 | passed | 1.02 | 1.02 |
| `rack-gone` | 450379 | passed | 1.02 | 1.02 |

The first violation was "plan-1863 call 566 (transfer on ledger-25, handle 31) was accepted under lease 1799426867414136, which had ended". The record was not kept.
The likely cause is that a commit of over 250 ms stopped a server's running time, which ec192860 ends.
