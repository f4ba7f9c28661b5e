# Cutting the restart's tail

**At full size every handle now answers about 5 s after a restart, where [0.4.0 took 16.8 s](where-the-time-goes-0.4.0.md) on other hosts.** One of the last two restarts passed the checker, and the other broke P3 where two hosts' disks stalled.
"Back" is still 40 to 65 s, since some later moves pause for over 1 s. A rack's loss was not shown to be any better.

## The questions for separate hosts

1. Which functions take the hosts' time, in the steady state and in a restart? One machine has no tunnel, no virtual disk and no stolen time, so its profile differs. Fifteen hosts at `thirty` are enough.
2. What does each change gain? Hosts differ more than builds, so builds run in turn on the same fifteen hosts.
3. Does the full site pass the checker, and what sets its tail, its false silences and its calls for spares? Those depend on the worst of 150 hosts and on the busiest servers of the whole fleet.
4. Why did shards stand still after a rack's loss, and why do nodes fall silent with no fault? The earlier runs kept no logs that tell, and fifteen hosts showed neither.

## Restarts of the full site

These ran `site-restart` at `site` on 150 virtual hosts of four cores, with real power cuts. **Each run had its own hosts, so the columns do not show what a change gains.** Release 0.4.0 was not run in turn with them.
Nothing was lost or repeated in any, and no call timed out falsely. The limit is [about 0.9 s](where-the-time-goes-0.4.0.md).

| | A | B | C | D | Target |
|---|--:|--:|--:|--:|--:|
| Commit | `4f2d9709` | `4190278f` | `756fcb5b` | `f8b1e484` | |
| Seed | 80103 | 80107 | 80109 | 80112 | |
| The median host's stolen; idle time, % | 6; 16 | 5; 18 | 2; 27 | 4; 22 | |
| The worst host's stolen time, % | 67 | 52 | 28 | 64 | |
| Checker | P3 327 | P3 34 | **passed** | P3 685 | passed |
| Leases lost by timely holders; by others | 747 calls refused | 164; 145 | 0; 0 | 0; 0 | 0 |
| Every handle has answered: 90% of machines; the last, s | 16.8; 28.3 | 4.9; 7.3 | 4.07; 4.87 | 4.14; 5.13 | 4; 6 |
| Back, if a pause of under 1 s is no time down; by the old rule, s | 99; 99 | 82; 82 | 40; 71 | 65; 74 | 6 |
| Processes moved by plan | 10,694 | 5,154 | 3,339 | 8,458 | |
| Their pause: p50; the longest, s | 1.72; 22.8 | 0.49; 24.1 | 0.10; 7.6 | 0.15; 6.4 | 0.05; 0.5 |
| Pauses of 1 s or more; moves that lost steps | 8,096; 2,461 | 1,367; 0 | 171; 0 | 587; 0 | |
| p50; p99 before the cut, ms | 74; 1,805 | 57; 824 | 40.3; 123 | 47; 182 | 40; 300 |
| Silences; calls for spares with no fault | 7; 4 | 0; 0 | 1; 0 | 0; 20 | 20 in all |

- **A** had [the jobs' share of a turn](../share-of-a-turn.md) and [less work after a restart](../after-a-restart.md).
- **B** added [following moves](../following-moves.md), [offers](../offers.md), [shedding by waits](../load.md) and [quicker servers](../late-servers.md). It also had `b2621712`.
- **C** added [real-time loops](../real-time-loops.md), quicker halts, and the fix for [two slow members](../bugs/two-slow-members-stalled-a-log.md).
- **D** added the testers' fixes, and two changes that shed sooner and to fuller nodes.

### Where the time goes

Each cell has the seconds from the launch until half of the machines, 90% and the last had finished that phase.

| Phase | A | B | C | D |
|---|--:|--:|--:|--:|
| Shards had leaders | 0.8; 1.2; 2.5 | 0.7; 1.3; 3.2 | 0.5; 0.6; 1.1 | 0.6; 1.7; 2.3 |
| Servers ran | 0.9; 1.3; 14.5 | 0.9; 1.2; 1.8 | 0.8; 1.1; 3.2 | 1.0; 1.3; 1.8 |
| Processes were restored | 2.0; 2.7; 11.2 | 2.2; 3.0; 4.8 | 2.0; 2.8; 3.7 | 2.1; 2.8; 3.8 |
| They were released | 2.7; 3.9; 28.1 | 2.6; 3.8; 6.5 | 2.2; 3.1; 4.1 | 2.3; 3.1; 3.9 |
| They were ready | 3.4; 5.2; 28.2 | 3.5; 4.7; 7.3 | 2.8; 3.6; 4.5 | 2.9; 3.8; 4.8 |
| All handles had answered | 16.2; 16.8; 28.3 | 3.6; 4.9; 7.3 | 3.6; 4.1; 4.9 | 3.1; 4.1; 5.1 |
| The long tail | 11.5 | 2.4 | 0.8 | 1.0 |

| The mean host until the 90%, % of its cores | A | B | C | D |
|---|--:|--:|--:|--:|
| Nodes; programs; servers | 22; 20; 7 | 25; 21; 8 | 26; 22; 8 | 27; 22; 8 |
| The lab; the kernel's threads; the rest, with the tunnel | 2; 9; 17 | 2; 8; 15 | 2; 6; 14 | 2; 6; 14 |
| Stolen | 10 | 9 | 7 | 8 |
| Idle with a disk request out; otherwise | 3; 11 | 2; 11 | 4; 11 | 4; 10 |
| MB read; written; sent | 900; 1,076; 496 | 689; 116; 48 | 611; 91; 42 | 649; 92; 44 |

### Why the last ones were last

- **In A, two hosts made the whole tail.** They lost 48 to 62% of their time in the restart, and 13 and 38% before it. One ran a queue that took 14 s to start, and 1,475 processes waited for it.
  Shedding began after 13 s, and takers that were not yet members needed 8 to 16 s to copy from the drowning owner. **We had ranked the race for a slow node's shards last, which was wrong.** No saving of CPU helps such a host.
- **In B,** the last machine had lost 56% of its time, and was left with 77 of its 133 processes.
- **In C and D** no machine stood out. The last ten ended within 0.5 s of each other. Most had spent longest on restores, and then waited up to 1.5 s for a server.

### What broke

- **B:** shards with [two slow members](../bugs/two-slow-members-stalled-a-log.md) committed nothing for seconds.
- **D:** the lab kept four cases of P3, the first of which was "plan-29 had no checkpoint for 17.0 s of fault-free running". All four involved one of two hosts whose disks stopped answering after the restart.
  On one, writes stalled for 0.2 to 1.3 s at a time from 6 s after the launch, and a blob took 12 s there against 0.1 s on the other replicas. A checkpoint needs its owner's own disk, and that node's shards left only 7 to 12 s after the stalls began.
  The other 681 breaks were not traced. Putting off first checkpoints, and the fix for two slow members, both leave a checkpoint less slack, and either may have added to them.

## A rack's loss at full size

| `rack-gone` | Before the changes | After most of them |
|---|--:|--:|
| Commit; seed | `a199cf79`; 80102 | `98456a1d`; 80111 |
| The median host's stolen; idle time after the loss, % | 5; 14 | unknown |
| Checker | P3 8, P10 88 | no verdict |
| Every process had first been ready; back, s | 14.7; 38.7 | unknown |
| Shards handed over | 452 | 1,817 |

The first violations of the first run were "plan-3945 had no checkpoint for 13.6 s of fault-free running" and "plan-1037 call 780 (transfer on ledger-1, handle 34) ended 32.4 s after it could have".
Its late checkpoints were all of one shard, and the late calls that were kept were of two processes. Those fit [a fault that was found later](../bugs/a-starved-node-took-every-process-for-slow.md), but no trace was kept that shows it.
Its false silences came from two hosts: one lost 61% of its time, and the other its network for 0.75 s, just as 780 changes of spares began at once. Those changes are now paced, and the detector is unchanged.

**The second run looks worse, and may be a regression.** Its record outgrew the judge's 32 GiB of memory, and we stopped the checker after 13 minutes. So only the logs tell of it.
After the loss, shedding ran at about ten shards a second and never died down. Of 270 nodes, 245 shed. The median taker had a load of 51 ms when it was chosen, and the median giver 2.4 s.
The median load was 21 ms before the loss, 46 to 98 ms in the minute after, and up to 309 ms once the repair had begun. The nodes logged 3,908 slow checkpoints, and the last process drained only after 19 s.
We do not know whether the hosts had no room, or whether the moves fed themselves. The site no longer has a limit on its rate of sheds, and that is the first thing to try.

Two more runs gave nothing. A `rack-gone` after C filled the judge's disk, which also cost us C's logs. And D's first start lacked one host, to which the programs had not been copied.

## Fifteen hosts

| Run | Result |
|---|---|
| `site-restart` at `thirty`, `a199cf79`, seed 80101, with profiles | Passed, and back in 2.6 s. Apart from the planners' own computing, no function took over 1.6% of a host. With hosts 35% idle, 309 processes were moved |
| Four restarts of `a199cf79`, and four of `63be8bd7`, on the same calm hosts, seed 80105 | Both passed. The last handle answered after 2.15, 2.67, 2.52 and 2.37 s, and then after 2.34, 2.65, 2.54 and 2.48. **So the first changes gain nothing where no host is slow.** p50 fell from 29 to 25 ms, and p99 from 83 to 67 |
| A trial of [the loop's variants](../share-of-a-turn.md), 4,800 processes, seed 80104 | P3 broke 154 times, first by "plan-25 had no checkpoint for 11.3 s". It was not traced |
| A trial of [scheduling](../real-time-loops.md), 4,800 processes, seed 80106 | Passed |
| `storm` with 20 s off, 4,800 processes, `302fc732`, seed 80108 | No false timeout. P3 broke 4 times, first by "plan-2055 had no checkpoint for 13.1 s", and timely holders lost 71 leases. One host lost 58% of its time in the first start, and its moves paused for up to 30 s. That build still saved processes on a slow giver |

## One host

These ran `site-restart` at `box`, on 32 quiet cores with disks in memory. In each series, release 0.4.0 and the new build ran in turn. All twelve runs passed the checker.

| | 0.4.0 | `9a45308f` | 0.4.0 | `176f0037` |
|---|--:|--:|--:|--:|
| Seeds | 120500 to 120502 | the same | 80200 to 80202 | the same |
| Back, s | 2.17; 1.86; 2.21 | 1.88; 1.87; 1.88 | 1.92; 1.94; 1.85 | 1.87; 1.89; 2.16 |
| Time to resume, s | 2.94; 2.04; 2.94 | 1.96; 2.02; 1.88 | 2.02; 2.05; 2.01 | 2.04; 2.05; 2.16 |
| p50, ms | 8.3 to 12.6 | 5.2 to 5.9 | 7.5; 6.0; 7.9 | 4.6; 4.5; 4.5 |
| p99, ms | 24 to 77 | 15 to 18 | 24; 18; 26 | 12; 12; 13 |
| CPU for a call, µs | 1,077 to 1,132 | 1,080 to 1,110 | 1,161; 1,143; 1,128 | 1,290; 1,155; 1,296 |
| A node writes, MB/s | 31.7 to 32.3 | 32.4 to 33.0 | 32.5; 32.6; 32.2 | 32.8; 33.4; 33.0 |
| It sends, MB/s | 16.5 to 16.8 | 16.6 | 16.8; 16.6; 16.5 | 16.6; 16.7; 16.6 |

**The restart is no quicker, and misses its target of 1.6 s.** Calls are about 40% quicker. **But a call costs 1 to 15% more CPU,** which it did not at `9a45308f`, and nodes write 2% more. Neither rise was traced.
The real-time loops are the first suspect for the CPU, since they came in between. `rack-loss` was not timed.

## What stands in the way

- **Of 1.8 s:** the hosts are 85% busy until the 90%, and the profile is flat. Half of the machines have not even restored after 2 s. The tail is now 1 s, so what is left is the cost of the work itself.
- **Of 1.6 s at `box`:** [the cores are over 90% busy, and a third of that is redone bursts](../after-a-restart.md). Checkpoints every 3 s gave 1.62 to 1.80 s, for 10% more writes and 12% more traffic, and stay off on busy cores.
- **Of "back":** one move in fourteen to twenty still pauses for over 1 s, and hosts keep changing speed, so moves go on. The four longest pauses of D were of new processes, which had already stood still on their slow giver for 5 to 6 s when it halted them.
  A giver is chosen because its programs wait for seconds, and the lab rightly counts that wait. So the pause falls only if nodes are relieved before they drown.
- **Of a pause of 50 ms:** the election alone takes [47 ms](../following-moves.md#gain) on these hosts.
- **Of passing on any hosts:** an owner whose disk stalls must be relieved within about 3 s, or its checkpoints must commit without that disk.
