# The full site, with cheaper nodes

## The questions for separate hosts

1. [At 30 nodes](cheaper-nodes.md#thirty) the hosts had no slack. The failure detector, the quieter names and the placement have never run at 300.
   What breaks at that size, and what sets the time until the fleet is back? Handshakes, names, the coordinator's work and the number of slow hosts grow with the site, so fewer hosts cannot tell.
2. The first run showed a tail of starved restores, slow hosts that kept their work, a shard that stopped, and the price of a packet. Do the mends for those bring the site within its promises?
   Each depends on the worst of many hosts, or on servers that only the whole fleet makes busy.
3. Shedding now has a limit for the site, and rides out what breaks no promise. Does the site pass with that, and what do `rack-gone` and `storm` show, which have never run at this size?
4. In the third run one node that could not resume its processes was excused for 27 s. Does the site pass once it is not? `storm` is a restart too, so it answers this and the rest of the third question.
5. Hosts of four cores were full in all five runs. With three cores for each node, does the site keep its promises, and what sets its latency and its restart then?
   Fewer hosts cannot tell, since both depend on the slowest of 150 hosts and on the busiest servers of the whole fleet.
6. With three cores, the site broke promises only where a host suddenly lost most of its time. Do quicker shedding and the spares mend that, and what does `storm` show there?
   One machine can brake a node, but not in the way that a hypervisor does, nor twenty at a time.
7. What does release 0.4.0 do in the three scenarios on hosts of four cores, for which the targets are set?
8. A change to planned moves was withdrawn after those runs. Does the restart still pass without it?

All runs were of `workloads/fenwick.toml` at `site`, on 150 virtual hosts with two nodes each, and four cores unless six are stated, and with real power cuts. Traffic went through tunnels, with a round trip of 2 ms and packets of up to 60,000 bytes. The hosts' speeds differed.

## The first run

This was `site-restart` on `7a51fe77`, seed 91500. **It failed the checker, and was back later than 0.3.1 had been on other hosts.** Nothing was lost or repeated in 57 million calls.

| | 0.3.1, seed 60109 | `7a51fe77` |
|---|--:|--:|
| Checker | P3 3,723; P9 12,045; P10 10,531 | P3 3,842; P9 92,794; P10 116,267; P13 9,330 |
| The median host's stolen time; its idle time, % | 7; 12 | 10; 10 |
| The first start, s | 102 | 195 |
| p50; p99 before the cut, ms | 143; 7,600 | 331; 12,483 |
| Half, and nine in ten, were running after, s | 4.6; 12.6 | about 5.5; 14.5 |
| Back, s | 54 | 71.5 |
| False silences; seedings | 555; 387 | 260; 457 |
| The checker took, s | 600 | 78 |

It had 4,479 false timeouts, and 22,139 calls found their leases ended. A call took 991 µs of CPU and 8.2 packets, and a node wrote 39 MB/s in 1,800 requests a second.
The first violations were "plan-0 restarted at step 513, 12.7 s before its crash", and "plan-0 call 1079 (read on storage-818, handle 49) ended 43.7 s after it could have".

- **A tenth of the hosts lost over 21% of their time, and five lost 37 to 64%.** Two of those still had work at the cut, four minutes after they had become slow.
- **Processes that were back starved those that were not.** They offered their whole load and took checkpoints, while the last restores waited for a core. The first start had the same tail.
- **All breaks of P13 were on two ledgers of one shard,** which also had the busiest queue. They committed next to nothing for 35 s, over three incarnations. Their node gave the shard up since "a copy here has not been flushed for 10 s", and was handed it back 3.5 s later.
  The running time that they never committed lengthened leases by 11 to 14 s.
- **The lab's first verdict was "inconclusive".** The coordinator moved a shard of stopped servers while the hosts saved their data, so two hosts saved six servers. The counts above are from the same record without the second host's copies, which could not be opened.
  The lab now starts no coordinator for that stage.

### What a host pays

The median host spent 0.84 cores in nodes, 0.75 in programs, 0.24 in servers, 0.06 in the lab, and 1.27 in its tunnel, its virtual devices and the kernel's workers.
We fitted those 1.27 cores to each host's counters, over 12,293 samples of 4 s.

**Wrong guess.** We took two thirds of them for the virtual disk, as [earlier notes](cheaper-nodes.md#thirty) do, and a fit to the disk's counters alone gave 86 µs for a write and 6.5 ms for a megabyte.
But the profile showed that most of the kernel's workers carried the network. With the network's counters in the same fit, **a packet costs about 94 µs, or a whole core at 10,750 a second,** and a disk's request next to nothing.
Bytes written and sent rise together, so the fit cannot part them. Together they take about 0.27 cores.

## The second run

This was `site-restart` on `d9a4f700`, seed 91501, with [slots](../slots.md), [spools](../cheaper-calls.md), [relative shedding](../shedding.md) and [a shorter restart](../restart-account.md).
Its hosts were worse: the median lost 8% of its time, a tenth over 34%, and four about 65%. **It failed the checker, but broke a twenty-fourth as many promises.** Nothing was lost or repeated in 33 million calls.

| | First run | Second run |
|---|--:|--:|
| Checker | 222,233 breaks | P3 504; P9 6,918; P10 1,959; P12 1 |
| False timeouts; calls that found a lease ended | 4,479; 22,139 | 10; 9,311 |
| The first start, s | 195 | 62 |
| p50; p99 before the cut, ms | 331; 12,483 | 144; 3,673 |
| CPU for a call, µs; its packets | 991; 8.2 | 804; 6.0 |
| A node writes, MB/s; its requests a second | 39; 1,800 | 33; 830 |
| Running after 4.5; 8.5; 12.5 s, % | 37; 76; 88 | 50; 92; 98 |
| Back, s | 71.5 | 64.2 |
| Hand-overs | 225 | 1,650 |

The first violations were "plan-13 restarted at step 631, 21.8 s before its crash", "plan-123 call 479 (read on storage-4, handle 20) ended 30.2 s after it could have",
and "plan-22768 call 443 (blocking dequeue on queue-407, handle 22) timed out when its process had been up for 1.905 s of it".

- **Shedding never stopped.** It moved 11 shards a second throughout, and so kept about 250 processes down at any time. Stolen time came in bursts and moved between hosts: one lost 64%, and 1% forty seconds later.
- **The lab made each node dial all the others.** After a real cut it wrote `site.toml` again without the site's ID, so every node asked for that. All earlier runs with real cuts under this lab paid for it too. It was mended in `921029b1`.

## The third and fourth runs

These shared one set of hosts, and ran `8a907fe6`. The median host lost 6 to 7% of its time, and was 12 to 13% idle. Some of their CPUs lacked AVX-512, so their CPU times do not compare with the earlier runs'.
**Both failed the checker, on promises about time alone.** Nothing was lost or repeated, and no call timed out.

| | `site-restart`, seed 91505 | `rack-gone`, seed 91506 |
|---|--:|--:|
| Checker | P3 53; P9 1,383; P10 1,301 | P3 16; P9 652; P10 23,679 |
| Calls that found a lease ended, of all calls | 4,091 of 30 million | 37,231 of 45 million |
| The first start, s | 67 | 56 |
| p50; p99 before the cut, ms | 130; 6,453 | 140; 7,196 |
| CPU for a call, µs; its packets | 994; 5.5 | 1,014; 5.5 |
| A node writes; sends, MB/s | 33; 17.7 | 32; 17.4 |
| Running after 4.5; 8.5; 12.5 s, % | 79; 97; 99.2 | |
| Restored; back, s | 48.2; 55.0 | 37.2; 54.5 |
| p99 after, ms | not reached | 36,369 |
| Hand-overs | 154 | 225 |

The first violations of the restart were "plan-49 restarted at step 411, 16.0 s before its crash" and "plan-1549 call 536 (probe on storage-498, handle 16) ended 32.1 s after it could have".
Those of the other run were "plan-4247 had no checkpoint for 11.1 s of fault-free running" and "plan-70 call 605 (enqueue on queue-50, handle 31) ended 35.3 s after it could have, with its server running".

- **One node set the restart's time.** Of the 60 violations that were kept, 51 were of processes whose numbers put them in the shards of one node. We took that for the only node whose late shedding fits. Its host ran busy servers, and lost 12 to 33% of its time, which was too little to count as robbed.
  Resuming excused it, so it began to shed only 27 s after the power's return, and each shard then took 4 s or more to copy. Since `6588657f` a late loop is excused for only 4 s of resuming.
- **The lost rack's shards were spread well, but had no room.** Within 4 s, 267 shards had new owners, on 256 nodes. That is an eighth more work for a node whose host was 12% idle.
- **The fit overstated what fewer packets give.** From the first run to the third, packets fell by a third and bytes sent not at all. The tunnel, the virtual devices and the kernel's workers fell only from 1.27 cores to 1.23, and to 1.14 in the second run.
  Fits to each of the three runs still give about 90 to 100 µs a packet, so something else must have grown, or the hosts' speeds hide the gain. We do not know which.

## The fifth run

This was `storm` on `6588657f`, seed 91507. Its hosts were the worst so far: the median lost 9% of its time, a tenth over 37%, and twenty over 32%.
**It failed the checker with P3 1,343, P9 29,193 and P10 25,926, and had 3,393 false timeouts.** Nothing was lost or repeated in 46 million calls, and 38,124 found a lease ended.
The first violations were "plan-36 had no checkpoint for 10.2 s of fault-free running" and "plan-0 call 958 (transfer on ledger-209, handle 34) ended 39.2 s after it could have".

Before the cut, p50 was 275 ms and p99 9.8 s. The first start took 69 s. After the power's return, 95% of the processes ran within 12.5 s and about all within 39 s, but it was back only after 116 s.
There were 670 hand-overs, and one machine ended with 267 processes. The false timeouts were not traced.

So the fourth question has no answer: these hosts were too unlike the third run's.

## Three cores a node

These two runs shared 150 hosts of six cores, and ran `2c116d80` with seed 101500. The median host was 40% idle and lost 5 to 9% of its time, a tenth lost over 30%, and three to five over 60%.
**Both failed the checker, on promises about time alone.** Nothing was lost or repeated, and no call timed out.

| | `site-restart` | `rack-gone` |
|---|--:|--:|
| Checker | P3 140 | P10 7,967 |
| Calls that found a lease ended, of all calls | 134 of 31 million | 4,351 of 37 million |
| The first start, s | 34 | 25 |
| p50; p99 before the cut, ms | 31; 1,590 | 27; 299 |
| A write's mean wait at its own node; at the server, ms | 27; 37 | 18; 27 |
| CPU for a call, µs | 946 | 924 |
| Running after 2.5; 4.5; 6.5; 8.4 s | 36,403; 39,670; 39,999; all | |
| Back, s | 50.6 | never |

The first violations were "plan-810 had no checkpoint for 20.9 s of fault-free running" and "plan-228 call 247 (remove on storage-38, handle 13) ended 47.1 s after it could have, with its server running".

- **Room mends most of it.** The restart broke 140 promises and not 2,737, and every process ran again within 8.4 s, not 48.
- **Later moves set "back".** The coordinator shed three to five shards a second from hosts that were being robbed. A move that takes over 1 s or repeats a step counts as time down, and the last of those ended after 50 s. The lab now also reports when every process had first been ready.
- **All late checkpoints that we traced were on robbed hosts, or in shards with two members there.** [Shedding](../shedding.md#a-host-that-drowns-while-the-site-has-room) has the causes and the changes.
- **The lost rack's shards had new owners within 1.5 s, but for a few.** Eight others [stood still for 47 s](../bugs/laggard-stalled-a-shard-that-lost-a-member.md).
- **Room does not mend latency.** The median call still took 27 ms, and the slow ones went to or came from robbed hosts and the few busiest servers.

## Three cores a node, with quicker shedding

These two runs shared another 150 hosts of six cores, and ran `b631e4a2`. **The hosts were the worst that we have had,** so the runs do not compare with the last two. In the restart the median host lost 12 to 15% of its time and a tenth over 48%.
In `rack-gone` those figures were 9 and 32%. **Both failed the checker, on promises about time alone.** Nothing was lost or repeated, and no call timed out.

| | `site-restart`, seed 101550 | `rack-gone`, seed 101510 |
|---|--:|--:|
| Checker | P3 1,447; P9 2 | P9 2; P10 125 |
| Calls that found a lease ended, of all calls | 1,577 of 36 million | 1,917 of 42 million |
| The first start, s | 55 | 50 |
| p50; p99 before the cut, ms | 57; 1,796 | 43; 1,021 |
| Every process had first been ready after, s | 13.4 | 14.7 |
| Back, s | 78.5 | 43.4 |
| p99 after, ms | not reached | 1,138 |

The first violations were "plan-52 had no checkpoint for 10.9 s of fault-free running" and "plan-36657 never drained: it took 1457 steps in 1 lives".

- **In the restart, the site's limit of five sheds a second held for most of the run.** Twenty hosts at a time lost over 40% of their time, and had more to give away than the limit allows. So this run does not show whether quicker shedding helps.
- **The spares ended most stalls of the lost rack's shards.** [One shard](../bugs/laggard-stalled-a-shard-that-lost-a-member.md) still stood still for 32 s.
- **The lab made its last cut too early in `rack-gone`.** It summed each host's drained processes, and reached 40,001 since some had moved after draining. One process had not finished, which accounts for both breaks of P9. The lab now counts each once.

We did not run `storm` on these hosts.

## The three scenarios before release 0.4.0

These shared 150 hosts of four cores, and ran `3f7cf836`. The median host lost 4 to 7% of its time and was 16 to 21% idle. A tenth lost over 12 to 21%, and the worst about 62%. Those are better hosts than most earlier runs had.
**`site-restart` passed the checker, for the first time at this size.** The other two failed it, on calls that took over 30 s. Nothing was lost or repeated.

| | `site-restart`, seed 101551 | `rack-gone`, seed 101527 | `storm`, seed 101552 |
|---|--:|--:|--:|
| Checker | passed | P10 98 | P9 6; P10 9 |
| False timeouts | 0 | 0 | 355 |
| Calls that found a lease ended, of all calls | 1 of 33 million | 1,592 of 41 million | 312 of 33 million |
| The first start, s | 41 | 38 | 35 |
| p50; p99 before the cut, ms | 54; 1,498 | 52; 991 | 59; 1,590 |
| CPU for a call, µs | 855 | 856 | 866 |
| A node writes; sends, MB/s | 32.8; 17.6 | 32.5; 17.6 | 32.6; 17.7 |
| Every process had first been ready after, s | 9.2 | 14.8 | before the last late server's launch |
| Back, s | 78.5 | 46.7 | 73.7 |
| p99 after, ms | not reached | 4,979 | not reached |

The first violations were "plan-2835 call 794 (open on storage-161, handle 1) ended 35.5 s after it could have, with its server running" and "plan-9779 call 423 (append on storage-0, handle 6) ended 30.0 s after it could have".

- **"Back" is later than ever, though the restart itself is the quickest that we have seen on four cores.** In the restart 97% of the processes ran after 4.5 s, and all after 9.7 s. The site then went on shedding, with 607 hand-overs in the whole run.
  Each move that takes over 1 s counts as time down, and the last ended with the load. So "back" now measures how long the run lasted.
- **In `rack-gone` the survivors had no room.** One node that had taken two shards was 7 to 9% idle for two minutes, and shed nothing until the empty rack had returned. Its calls were among the late ones.
- **In `storm` the late calls that were printed all went to the busiest storage server.** Its false timeouts were not traced, though [a local `storm`](../bugs/timeouts-went-stale-on-crowded-nodes.md) suggests a cause.
- **Before the restart's cut,** with no fault, nodes reported 46 silences, seeded 149 copies, began 195 changes of members and handed over 338 shards.

Those three runs had a rule by which a slow node handed over without last checkpoints, and the lab counted such a move as no time down. [Both were withdrawn](../bugs/move-for-balance-parked-a-program.md), so "back" may be optimistic in them and in the two runs of `b631e4a2`.

## The last run

This was `site-restart` on `94509276`, without that rule, on another 150 hosts of four cores, with seed 101553. The median host lost 8 to 10% of its time and was 10 to 12% idle, and a tenth lost over 31 to 38%.
**It failed the checker, with P3 423, P9 3,720 and P10 4,029.** Nothing was lost or repeated in 32 million calls, none timed out, and 12,635 found a lease ended. The first violation was "plan-76 had no checkpoint for 13.4 s of fault-free running".

The first start took 75 s. Before the cut, p50 was 194 ms and p99 9.7 s, a call took 894 µs of CPU, and a node wrote 33.4 MB/s. After 4.5 s, 70% of the processes ran, and after 12.5 s, 97%. The last was ready after 60.4 s, and the site was back after 61.4 s.

Both the hosts and the build differ from the run that passed, so the eighth question has no answer. These hosts were as full as those of the first five runs, and the outcome is much like theirs.
**So we cannot show that today's changes, rather than better hosts, made that run pass.**

## What is left

- **The site has little room at two cores a node.** Of a host's four cores, programs take 0.8, nodes 0.75, servers 0.25, other tenants 0.2 to 0.3, and the virtual network and disk about 1.2. A lost rack adds a ninth.
- **A move pauses its processes for about 0.4 s, and many take over 1 s.** Until the next owner restores a shard while the old one still runs it, every host that is robbed costs time down.
- **Latency is five times its target even with spare cores.** A write waits 18 to 30 ms at its own node and 27 to 47 ms at its server, [which round trips do not explain](../priorities-on-full-hosts.md#what-is-not-explained).
- We did not try 1,000 nodes.

## `box`

`site-restart` ran on 32 cores with disks in memory. Release 0.3.1 and `0fc94966` took turns, both under the later lab. The checker passed all six runs, with no false timeout.
In the second round the machine's cores waited for their host for 63 and 43 s, against 10 to 23 s in the others.

| Seeds 91410; 91411; 91412 | 0.3.1 | `0fc94966` | Target |
|---|--:|--:|--:|
| Back, s | 1.84; 1.98; 1.88 | 1.81; 1.84; 1.90 | |
| Time to resume, s | never; never; 30.0 | 1.98; 30.4; 2.62 | 1.3 |
| p99 after, ms | 35; 66; 33 | 26; 34; 27 | |
| p50, ms | 13.9; 13.4; 10.8 | 6.8; 6.3; 8.7 | 4 |
| p99, ms | 46; 43; 36 | 20; 19; 24 | 15 |
| CPU for a call, µs | 1,418; 1,370; 1,308 | 1,125; 1,093; 1,124 | 0.7 of 0.3.1's |
| A node writes, MB/s | 46.5; 48.3; 49.3 | 32.2; 32.2; 31.7 | 30 |
| A node's disk writes a second | 1,225; 1,174; 1,247 | 778; 854; 666 | |
| A node sends, MB/s | 20.0; 20.2; 20.2 | 16.5; 16.5; 16.5 | 16 |
| Added memory for a process, KiB | 780; 793; 785 | 728; 730; 728 | 700 |

A call takes 0.79 to 0.86 of the CPU, and a node writes two thirds as much. **Every target is still missed, and the site is back no sooner.** The last restore ended after 1.59 to 1.69 s, against 1.48 to 1.61.
