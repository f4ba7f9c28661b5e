# One measure of load: how long work waits

## Problem

[The last rule](shedding.md) judged a node by its host's idle and stolen time, and by late timers. At full size those misled. Two nodes took shards, lost under 10% of their time, and never shed while their calls waited for seconds.
One host with a quarter of its time stolen drowned under 207 processes while another carried 411. A slow disk or link did not count at all.

A shed shard also got a new home. So a restart brought back the layout that shedding had left: 17 nodes had no process and 57 had over 160, for a share of 133. None of the 16 slowest machines of that restart had been slow before it.

## The measure

A node reports six waits, and [their weighted sum](../docs/design/placement.md#shedding-load) is about how long one call waits there.

| Wait | Option | Verdict |
|---|---|---|
| For a core | The host's run queue, from `/proc/schedstat` | Some kernels lack the file, and it ignores a cgroup's quota |
| | The kernel's pressure figure | It is the share of time in which anything waits, so it cannot tell a full host from a drowning one |
| | A thread that sleeps and wakes | Not built. Linux lets a waking thread go first, so it would miss programs that compute |
| | The run delay of the four busiest programs | Chosen. It takes eight readings of a file each second |
| For the link | The time of a commit | It blames a sound leader for two slow followers |
| | The time of the quickest follower | Chosen. If all of a dozen are slow, the cause is here |

One figure that is no wait stays: shards that use over 90% of their node's size. A pool of workers computes in children, whose run delay is not read, and on one host all nodes wait alike.

## The policy

**A wait says that a node is too full, and not by how much.** It hardly changes up to 85% and has no bound past 100%. So nothing is predicted: a taker gets a shard or two, and the next only once its waits have shown the effect.

These figures are from the model in `tests/coordinator/busy_site_test.cc`, and **are no measurement of a site.** It has 120 nodes on 60 hosts. A call waits 4.5 ms ÷ (1 − load), with 30% of noise, plus the host's backlog.
A move takes a second, costs the taker's host 0.1 s, and is given up if that host is 1.5 s behind. A new replica takes 6 s. In the runs with spells, 8% of the hosts at a time lose 20 to 50% of their time for about 30 s, and half of the spells show in no counter.
In the harsh run it is 15% of the hosts, and up to 65%. Each run lasts 240 s, and each cell is the mean of three seeds.

A cell gives the moves, the new replicas, the share of shards' time with calls over 300 ms, and the shard-seconds with over 5 s of backlog, which stand for checkpoints that are 10 s old.
The old rule is `f1f9b258`. The others are `509a891d`, which has a switch for each.

| Policy | Spells, 80% busy | Spells, 86% busy | Harsh, 78% busy |
|---|--:|--:|--:|
| The old rule | 453; 176; 6.0%; 2,726 | 259; 180; 12.2%; 14,611 | 466; 198; 15.7%; 19,961 |
| **The first to land** | 858; 7; 1.8%; 0 | 1,024; 29; 3.5%; 0 | 1,443; 127; 3.7%; 89 |
| A taker gets any number at once | 1,249; 7; 3.9%; 0 | 2,152; 77; 27.2%; 123 | 2,239; 107; 10.2%; 64 |
| A giver sheds one shard at a time | 656; 160; 4.6%; 1,262 | 798; 183; 6.6%; 2,276 | 1,076; 215; 8.2%; 6,367 |
| A giver sheds all at once | 1,054; 2; 1.4%; 0 | 1,143; 22; 3.3%; 0 | 1,646; 108; 3.3%; 66 |
| It sheds though its load is falling | 930; 10; 1.8%; 0 | 1,073; 42; 3.6%; 0 | 1,508; 116; 3.8%; 153 |
| A fixed mark of 100 ms | 753; 99; 2.1%; 37 | 444; 208; 7.3%; 6,321 | 1,008; 206; 5.7%; 3,191 |
| No refill while the site is busy | 608; 3; 2.5%; 0 | 852; 39; 13.9%; 7 | 1,175; 109; 8.8%; 134 |

- **It makes two to four times as many moves as the old rule.** About half are refills, and the old rule had a limit for the site. The spells of the first column need about 650, counting both ways. That is a good trade only since [a move has become cheap](pauses-of-moves.md).
- **The moves die down when the hosts stop changing.** With a tenth of the hosts a third slower for good, there were 95 moves in the first minute, 5 in the next four, and 1 in the five after that. With takers unlimited there were 192, 72 and 44.
- **They do not on a site that is 97% busy.** There it makes 1.5 moves a second. No checkpoint is late, where the old rule had 13,000 late shard-seconds in two minutes, but 41% of the time is slow and not 34%.
- **A restart's burst** made 11 moves, and 21 under the old rule. It made 39 with the mark only raised to 800 ms, and not fourfold.

**What failed.** The first version sized a wave by the load alone. A backlog outlasts its cause, so it emptied hosts that lacked a tenth. With the other faults of that version, it made a fifth more moves.
It also began to copy replicas after 5 s, with a mark from 50 ms. On a site that was 60% busy that built 464 replicas, against 68 now, and most spells had ended before the copies did.
Keeping processes off a very busy server's node by that node's present use made balance and shedding undo each other, since the use is noisy. Balance now gives such a node nothing.

## What real hosts showed

The first version ran `site-restart` at full size, with seed 80107, and the coordinator logged every node's waits at each survey. That run failed the checker, with P3 34 times. Much else had changed since the run before, so its figures are not this change's gain.

**The measure was true.** The median node's load was 45 to 60 ms, and the lab's median call took 57 ms. Outside starts and restarts, the nodes' seconds fell out like this:

| Load, ms | Share of the time | Loop | Jobs | Core | Disk | Link | Checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|
| Under 50 | 48% | 7 | 1 | 14 | 1 | 6 | 0 |
| 50 to 100 | 28% | 20 | 5 | 34 | 3 | 8 | 0 |
| 100 to 250 | 18% | 45 | 23 | 69 | 5 | 10 | 0 |
| 250 to 500 | 5% | 96 | 106 | 115 | 8 | 13 | 2 |
| Over 500 | 1.3% | 174 | 326 | 126 | 18 | 21 | 10 |

It also told takers apart. Of the nodes under 50 ms, one in a hundred averaged over 250 ms in the next ten seconds. In the 80 s after the restart there were 98 sheds and 54 refills, and no replica moved.
Nothing was shed in the restart's first 15 s. The run before had 426 hand-overs with no fault in effect, and this one 296.

The model had been wrong in four ways:

| What showed | Change |
|---|---|
| **Waits come in bursts.** A node that had been over 250 ms for 3 s averaged 196 ms in the next ten, mostly with nothing shed. Shards left such nodes, and came back 15 s later | The mark is six times the median and not five, a load just past it needs 12 s and not 6, and a refill goes by a mean of 10 s and needs a quiet giver. In the model with such bursts, 124 moves in two minutes and not 201 |
| **The busiest server moved three times,** since servers went first | They go first only from a drowning node. By CPU time its shard never counted as very busy: it seems to use about 0.25 cores |
| **A start's excuse was too good.** At `thirty`, a host waited 2 to 5 s for 20 s before it shed, as the mark was then 4 s. A move from a node past 2 s took 6 to 13 s, and from one under 1 s about 1.5 s | An excused mark is at most 1.5 s. A shard that has yet to be weighed can be shed, and a drowning node may use fuller takers |
| **Waves were too small,** since a starved shard uses little, and three shards' usual use passed for all nine. With the loop in the real-time class, the load also stopped at 0.9 s, all of it for a core | Both sides of that sum are the same figure now. The wait for a core is per second of not waiting, so it grows to 4 s |

The lazier refill has a price in the model's spells. The three runs of the table above now give 896; 2; 1.9%; 0, and 1,034; 32; 6.6%; 50, and 1,460; 104; 4.8%; 63.

On one busy machine, with disks in memory, one node of five was confined to a core with two spinning programs. It had 120 processes. These are single runs.

| Build | It began to shed after | Then | The checker |
|---|--:|---|---|
| Before the last row's change | 3 s | Three shards, and four more 3 s later | Passed |
| With it | 2.6 s | All nine at once. But the moves fell back on checkpoints, and took 8 s | P3 once, and 9 timely holders lost leases |
| With `07b721a1` too, which ended that fallback | 2.4 s | Eight at once, whose heirs were ready 1.5 s later | Passed |

`756fcb5b` had the first two rows' changes, and an excused mark of at most 1.2 s. It passed `site-restart` at full size, on good hosts that lost 2% of their time. Its logs were lost, so those changes have not been judged one by one, and the later ones have not run on separate hosts.
Processes moved 3,339 times, against 5,154 in the first run. Of those moves 171 paused for over 1 s, and so the site was back only after 40 s.

## Homes stay

A shed shard keeps its home, which makes the refill and the restart the same thing: the shard goes home. It also keeps the successors as a new site has them, evenly spread for every rack.

| After a restart, first in line is | Verdict |
|---|---|
| The last leader, as before | It brings back the uneven layout |
| The home, for a member that has seen no leader since it started | Not built. If a leader restarts alone, it and the others would each wait 1.2 s for the other |
| The home, in every election | Not built. A failover would send a shard to a node that has just shed it, and is probably still slow |
| The home, unless the last leader has fallen silent or the shard has servers | Chosen. All members can tell that alike |

The cost is that a shard whose home stays dark waits a second for it, even if it had moved away long before. A node that is slow for good gets its shards back at each restart, and sheds them again.

## Three smaller causes

- **No coordinator ran for the first 7 s of a restart,** since etcd gives each lease a new term when it starts. A lease's ID now follows from the coordinator's name, so it carries on at once.
- **780 shards changed their spares in one survey,** a minute after a rack's loss, and a host lost its network for 0.75 s. Those changes now keep to the pace of repairs.
- **A slow follower's replicas were moved one by one,** 85 times in one run, though a quorum leaves it behind. Only a shard with two slow members now gets a new one.
