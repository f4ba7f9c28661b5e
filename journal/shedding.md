# Shedding on a site that is nearly full

These rules have since been [replaced](load.md).

## Problem

[The first rule](placement.md) shed from a load of 0.85 to nodes that would stay under 0.75. With 40,000 processes on 150 hosts, the median host was at 0.89, so there was no taker.
Two hosts lost 60% of their time throughout, and still had work at the power cut. The checker found P3 broken 3,842 times, and 22,139 calls found a lease ended.
At 30 nodes [the same rule](runs/cheaper-nodes.md) also moved shards during the fleet's start, for no gain.

The hosts' counters from that run showed a second cause. These are means over a minute:

| Stolen | 3% | 6% | 9% | 12% | 20% | 30% | 60% |
|---|--:|--:|--:|--:|--:|--:|--:|
| Idle | 19% | 15% | 10% | 10% | 8% | 6% | 5% |

**A host that lacks half of its cores is still idle for a twentieth of the time.** So idle time cannot tell a busy host from one that is drowning. Stolen time also moved between hosts within a minute.

Four smaller causes were found by reading. A taker had to be behind in no shard for 20 s, and its load was a peak that took a minute to fade. Shedding stopped whenever a quarter of the nodes were troubled, and it took two surveys to begin a move.

## Options

| Option | Verdict |
|---|---|
| Relative marks on idle time alone, shedding from 0.97 | Built first, and passed a model whose full hosts had no idle time. The real counters showed that it would never have acted |
| The length of the run queue | Not built. No run has recorded it, so there was nothing to set a mark by |
| Estimate what a full host wants from its stolen time and the median host's load, and take late checkpoints as proof of a lack | Chosen |
| Shed from 0.85 on a light site, as before | Hosts that kept up shed too: 730 pauses against 447 from 0.95, with the same worst backlog |
| A node that has shed takes nothing for 5 minutes | Kept only for balance. A host whose stolen time has ended is the best taker |

[The rules](../docs/design/placement.md#shedding-load) are now relative to the median. A shard is handed over first and gets its new home afterwards, and a host that is too slow even to follow gives up replicas.

## What it gains

These are from the model in `tests/coordinator/model_site.h`, and are no measurement of a site. It has 300 nodes on 150 hosts, and was fed each host's real stolen time for 210 s. A host's backlog is the work that it has had no cores for.
The first column is what a host would want with nothing stolen. The real run was like the last row, and it too moved next to nothing off its worst hosts.

| Load | Worst backlog, s | Host-seconds with shards and over 5 s of backlog | Pauses | Most shards on a node, from 9 |
|---|--:|--:|--:|--:|
| 0.62 | 17 → 11 | 23 → 25 | 825 → 493 | 20 → 11 |
| 0.72 | 77 → 13 | 535 → 36 | 177 → 1,006 | 16 → 12 |
| 0.80 | 279 → 13 | 3,285 → 55 | 1 → 1,232 | 10 → 11 |

The last change to the takers' limit came after these figures. **The cost is about five moves a second on such a site,** for as long as stolen time keeps moving. Each pauses 17 processes.

## The second run at full size

The hosts were worse: 20 lost over 30% of their time, in spells that moved from host to host. P3 broke 504 times and not 3,842, though much else had changed too. **But shedding never rested:** 1,651 shards moved, about 11 a second.
Of all sheds, 37% left hosts that lost under 30%. "Late checkpoints" meant a wait of 250 ms, which held for 1,526 givers and for 678 takers too. Three quarters of the shards left a host that had been a taker.

The model, fed that run's stolen time for 120 s at a load of 0.74, also made 12 moves a second. It charges nothing for a move, and so flatters moving.

| Variant | Pauses | Host-seconds with shards and over 5 s of backlog |
|---|--:|--:|
| About as it ran | 1,450 | 458 |
| A node that has shed takes nothing for 120 s, not 20 | 1,088 | 1,125 |
| Shed from 0.3 above the median, and only to hosts that lose little | 1,175 | 570 |
| Shed from 0.25 above after 12 s, with takers under 0.88 | 729 | 1,501 |
| Chosen: from 0.25 above after 8 s, with takers that are under 0.86 before the move | 798 | 1,231 |

No variant is both quiet and timely, since such a site lacks the cores. Checkpoints now count as late from 2 s, which the model cannot judge. None of this has run on separate hosts.

## A limit, and proof of harm

Every slow move counts as time down, and costs CPU time. So a node on a busy site, or on one that has just restarted, now keeps its shards until a promise is in danger. The site also has a limit on its rate of sheds.
The model now charges a taker a quarter of a second for each move. It was fed 150 s of the second run's stolen time, with a restart in the middle, at a load of 0.68.

| Variant | Pauses | Host-seconds with shards and over 5 s of backlog |
|---|--:|--:|
| Before | 1,001 | 108 |
| Proof of harm, with no limit | 880 | 57 |
| And at most 6 sheds a second, after a burst of 180 | 767 | 138 |
| Chosen: 5 a second, after 150 | 697 | 249 |
| 4 a second, after 120 | 597 | 585 |
| 6 a second, with three tenths of the burst kept for nodes at 1.4 | 648 | 387 |
| The chosen rule, if checkpoints are never late, so that only the estimated lag of 10 s counts | 460 | 1,234 |

Three more changes made no clear difference: preferring takers that were not robbed in the last minute, letting any node with late checkpoints overfill a taker, and letting a node at 1.4 go on once it has begun.

**Most of the moves that are left are needed.** In that run 9 to 18 hosts at a time lost over 45% of their time, many of them for 30 s or more, and such a host must give up nearly all that it runs.
The model's checkpoints are late from 2.5 s of backlog. A real node runs ahead of its programs, so it may bear more. Only a run on separate hosts can show that.

In the lab, one of five machines was braked 11 s after a restart. These are single runs with disks in memory, and the checker passed each.

| Speed | Processes on it | Outcome |
|---|--:|---|
| 12%, for 60 s | 40 | Nothing moved, and no call failed |
| 12%, for 35 s | 80 | The same |
| 2.5% | 60 | It began to shed after about 15 s, as the restart still excused it, and was empty 5 s later. 122 calls found a lease ended |
| 12%, with no restart | 40 | It began to shed after about 4 s, with a median pause of 89 ms |

## The pause on a starved node

In the lab, one of five machines with 80 processes each ran for 12% of the time. The disks were in memory, and the host was busy with other work, so these are single runs and no benchmarks.
A shard's early checkpoints never ended within their 1.5 s. Its processes then stood still for 1.1 to 2.8 s more, and the hand-over often went ahead without their last checkpoints.

| Option | Outcome |
|---|---|
| Put the strands of stopped processes first | No gain: they stood still for 1.3 to 2.8 s. Removed |
| Resign at once if the early checkpoints are late, and let the heir replay. Shed three shards in a survey | Chosen. The node was empty 4 s after its first shed, against 8, 11 and 14 s. In the simulator the longest gap between answers fell from 1,480 ms to 20 |
| Let the heir restore and replay while the owner runs on | Not built. It is the way to a pause under 100 ms, but it repeats steps in every move, and the checker counts a move that repeats a step as time down |

A move that skips its last checkpoints repeats steps too, so it counts as time down. It did before, by its length. The checker passed all three runs that it judged at that speed. Calls found a lease ended 0 times under the first rule, 243 times with the strands put first, and 13 times with this change.
In the last two the brake came just after the fleet's start, whose excuse delayed the first shed by several seconds. That excuse now ends 5 s after the start, and no longer 20.

Under the final rule the node was empty 11 s after the brake. The checker passed that run, and 26 calls found a lease ended.

One more run had the four machines of `crowded.toml`, with one at 45% speed, and then a power cut. All 133 of its processes moved, with a median pause of 148 ms and a longest of 452.
The site was back 1.7 s after the restart, nothing moved after that, and the checker passed it.

## A host that drowns while the site has room

With [three cores a node](runs/three-hundred-nodes.md#three-cores-a-node) the median host was 40% idle, and a restart still broke P3 140 times. Single hosts went from losing 3% of their time to losing 60% within 8 s.
One such node began to shed 6 s after that began, and was empty after 17 s. We read four causes in the coordinator's log.

| Cause | Change | What it gains by itself |
|---|---|---|
| A host that lost 60% was still idle for 18%, since threads waited for a stolen core. So its load showed as 1.25, and it shed one shard in a survey | A late loop on a robbed host is proof that idle time misleads | With the next change, the model's host is under a load of 1.1 after 5 s, and not 1.8 to 1.9 |
| Even at 1.4 a node shed three shards in a survey, and after a restart it waited for late checkpoints | On a site with room it sheds all at once, to members if any qualifies | Not measured apart from the first |
| Slow nodes held a round for up to 2 s, and the pause of 1 s came on top | The pause counts from the round's start | Rounds were 1.2 to 2.5 s apart. The model has no such delay |
| Shards with two slow members had no checkpoint for up to 24 s, while their slow hosts gave up other replicas | Those shards go first | After 25 s the model has none left, and not 4 |

A site with no room keeps the earlier rules, since there a move takes CPU time from a node that needs it.

## What remains

- On a busy site, or just after a restart, a slow node whose checkpoints are on time keeps its processes for 20 to 50 s or more, and leases may end meanwhile.
- Otherwise a slow node is noticed after 2 to 8 s, and its last shard leaves about 4 s later. A sudden loss of half a host can still make a checkpoint older than 10 s.
- "Back" runs until the last time down in the whole run. So one slow move, or one slow probe after a move, sets it.
- Servers move only with their shard. At full size the busiest ledger and the busiest queue shared one.
