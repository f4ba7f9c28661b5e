# Replicated servers on separate hosts

## The questions

Runs on one host of 32 cores leave three open.

1. **Is anything lost when a rack's machine is really destroyed under load?** On one host the lab fakes both the loss and the later power cut,
   and its disks are images in one page cache. The smallest answer is `ten`: five hosts of four cores, one for each rack, and a judge.
2. **Has `thirty` slack on real disks and links?** Under 0.2.0 its checkpoints starved there, though `box` showed nothing, since a packet
   between hosts costs far more. It needs 60 cores: 15 hosts of four, with 0.2.0 in turn on the same ones.
3. **What does a restart cost with all 300 nodes and 2,000 servers?** That many only fit the simulator here. `site-light` runs them on ten hosts or more.

The hosts are virtual, with AMD EPYC cores whose speed differs by up to a factor of two. Their traffic goes through tunnels, whose CPU they pay for,
and a round trip takes about 2 ms.

## A rack is destroyed

`rack-gone` at `ten`, seed 9301, commit `c9889bf2`, one run. The rack went silent under load, and 45 s later its host was destroyed with its disk.
An empty one took its place. Then all five lost their power, with their unsynced writes.

**Nothing was lost: the checker passed all 1,266,873 calls,** with no timeout. The rack's 267 processes and its servers were back in 2.13 s.

It had no slack, and never settled. Before the fault p50 was 35 ms and p99 193 ms, with 14.4 of the 20 cores busy and 28 packets for each call.
The 1,333 processes took 32 s to start. During the loss the survivors' p99 was 1,402 ms, and one machine had half the slow windows.
The 295 planned moves paused for 376 ms at the median.

## `thirty` still has no slack

`site-restart`, seed 9311, with real power cuts. One run of each commit, in turn on the same 15 hosts, so these are no ratios to rely on.

| | `d6e4b35f` | 0.2.0 |
|---|--:|--:|
| Checker | **P3, 248 times** | **P3, 1,292 times; P9, 4 times** |
| False timeouts | 0 | 6,567 |
| Restored; caught up; back, s | 2.3; 3.9; 8.1 | 31.6; 34.9; 34.9 |
| Settled | never | never |
| p50; p99 before the cut, ms | 39; 1,030 | 13; 932 |
| CPU for a call in nodes; in servers, µs | 942; 96 | 629; 229 |
| Packets for a call | 28.4 | 27.8 |
| A node writes, MB/s | 46.9 | 28.7 |
| Added KiB for a process | 1,013 | 793 |
| Busy cores, of 60 | 43.8 | 40.4 |
| All 4,000 started, s | 56 | 47 |

- Both runs' first violations were gaps between checkpoints, such as "plan-52 had no checkpoint for 10.7 s of fault-free running".
- **One host set the first run's tail, and probably both.** In a sample of 5 s during the first run it lost 67% of its time to other tenants. Its two nodes had 223 of that run's 269 slow
  windows. They were put in quarantine at about the time of the cut, some 90 s after the start, which was too late for P3.
- **The median is three times 0.2.0's.** The other hosts were 4 to 31% idle in that sample, and the tunnel took about 0.7 of a core on each.
  A replicated write crosses the network twice more, and probably queues for a core at each hop.
- The first run's worst delay from the parts' stop to a real cut was 11.4 s, at the last cut. The kernel may have written unsynced data by then.

## `site-light`

**Ten hosts of eight cores are too few.** With 30 nodes on each, neither commit started all 4,000 processes (seed 9321, the lab's own disks).
Under `85bd63b6`, 1,218 shards had no owner and 1,853 starts failed, and six hosts' links to the judge timed out. Under 0.2.0 it was 303 and 13,
with the hosts 11 to 22% idle. So the question stands, with a new one: does today's code start at 300 nodes at all?
The next size is the one that [ran it before](growing-the-site.md): 30 hosts of four cores.

**On 30 hosts the site started, and then did not come back from its restart** (`85bd63b6`, seed 9322, one run; 0.2.0 was not run there).
Before the cut it made 19,958 calls a second, with a p50 of 23 ms and a p99 of 92, on 86 of the 120 cores, at 84 packets a call. Its start took 89 s.
After the cut 2,314 processes ran within 4.5 s, and then the site churned for the minute that was left: 5,923 failovers, 7,741 starts of servers, and 343,820 false timeouts.

| Broken | Times | First violation |
|---|--:|---|
| P1 | 38 | plan-104 has 1024 bytes in its journal that it never wrote |
| P3 | 861 | plan-7 restarted at step 680, 12.2 s before its crash |
| P4, P11 | 119 | plan-104 call 582 took effect from step 1165 of life 4, which the last life does not follow |
| P9 | 314,944 | plan-1 never drained: it took 1416 steps in 4 lives |
| P10 | 40,142 | plan-1 call 338 ended 30.4 s after it could have, with its server running |
| P13 | 431 | plan-528 call 555 was accepted under a lease which had ended |

The logs were kept. The trace, of 903 MB, was not.

Two changes followed: [a longer wait for a silent peer](../bugs/restart-collapses-at-300-nodes.md), and [a fix to the checker](../bugs/unfinished-replay-taken-for-loss.md).
The simulator has no load, so only the same run can say whether the site now comes back, and whether P1 and P4 hold.

It does come back, but too slowly. This is one run of each commit, with the same seed, in turn on 30 other hosts:

| | `429177e6` | 0.2.0 |
|---|--:|--:|
| Checker | **P3, 32 times; P9, once; P13, 14 times** | **P3, 22 times; P9, 7,999; P10, 7,669** |
| False timeouts | 7,929 | 272,213 |
| Processes running after 2.5; 4.5; 8.5 s | 534; 3,012; 3,953 | 3,403; 3,885; 3,930 |
| Back, with every later failover, s | 34.3 | 75.5 |
| Settled | never | never |
| p50; p99 before the cut, ms | 20; 62 | 10; 43 |
| Packets for a call | 82 | 67 |
| Busy cores, of 120 | 83 | 75 |
| All 4,000 started, s | 50 | 22 |

- P1, P4 and P11 held. All 14 breaks of P13 were leases that lasted past their term. None was a use of a lease that had been released or granted again.
- The first violations were "plan-182 restarted at step 677, 18.1 s before its crash" and "plan-872 call 298 ended 30.3 s after it could have".
- Most processes run later than under 0.2.0, whose tail is longer. Neither is near the 2.9 s of [an earlier run](growing-the-site.md), which had a p50 of 4.4 ms on quicker hosts.
- A node here has 0.4 of a core, where the site's have two. `site` itself was not run, since neither this nor `thirty` passes.

## The release

Two questions are left for `9e8caa25`, and neither fault has shown on one host that had cores to spare.

1. **Do leases now end on time, and do false timeouts stop, in a restart of 300 nodes?** Their fixes were made from the code and the simulator.
   Only `site-light` has shown them, and it needs 30 hosts of four cores.
2. **Does a real power cut still lose nothing, now that the log's rewriting and its recovery have changed, and does P3 hold?** That is `thirty`, on 15 of the same hosts.

Each is one run of `site-restart`, with no run of 0.2.0 beside it.

| | `site-light`, seed 9422 | `thirty`, seed 9411, real cuts |
|---|--:|--:|
| Checker | **P3, 1,758 times; P9, 921; P10, 691** | Every promise held, in 2,859,297 calls |
| False timeouts | 239 | 0 |
| All 4,000 processes running, s | 21.4, and 3,795 by 6.5 | 2.4 |
| Back, with every later failover or move, s | 63.5 | 30.9 |
| Settled | never | never |
| p50; p99 before the cut, ms | 29; 151 | 23; 74 |
| Busy cores | 87 of 120 | 44 of 60 |

- At `site-light` P13 now held, and false timeouts fell from 7,929. But it was back later than before, and broke the other promises about time more often. The hosts were others, so the cause is not known.
- Its first violations were "plan-0 had no checkpoint for 15.2 s of fault-free running" and "plan-7 call 316 ended 32.3 s after it could have". The lab counted 11,579 stalls of the network, 962 of disks and 16 of CPUs.
- At `thirty`, 193 processes were moved after the restart, which probably explains the 30.9 s. One real cut came 18.7 s after the parts had stopped, so the kernel may have written unsynced data by then.
