# One failure detector

## The problem

A run of 0.3.1 on 300 nodes declared 555 silences with no fault but one power cut. 70% of them named four hosts that lost 24 to 55% of their time to other tenants.
Each silence closed a link, and began rehearsals, elections, calls for spares and seedings, on hosts that had no CPU to spare.
The mesh had one fixed limit of 550 ms. [A damping](bugs/restart-collapses-at-300-nodes.md) added 3 s on large sites for 15 s after a start, or once six peers were late. It did nothing for one slow host.

## Options

The figures for prototypes are from 40 nodes on five cores, with packets carried by ordinary threads. Release 0.3.1 collapsed there, with about 650 silences in a restart.

| Option | Outcome |
|---|---|
| Trust the far kernel's acknowledgements, alone | 117 silences, since a starved network delays those too |
| Wait longer when a third rack is late, alone | 24 silences, and no resignation |
| Both, with one dial at a time | No silence in four restarts. A frozen node took 8 s to replace |
| A limit of 300 ms for all | A light site was back from a rack's loss in 0.43 to 0.49 s, not 0.67 to 0.77, but a machine that stalled for 300 ms failed over |
| Ordinary weight for the parts' sessions, alone | Back in 12.5 s, in place of the collapse |
| An accrual detector over the mean and variance of gaps | Not built. Gaps are nearly all 100 ms with rare long stalls, so the variance says little, and the worst recent gap is easier to reason about |

[The detector](../docs/design/placement.md#the-failure-detector) takes the third and the fifth, and differs from the prototypes in these ways:

- **A frozen node gets 2.5 s, not 8.** The longer wait comes back only when three racks are late.
- **Lateness has two kinds.** With one, a few slow nodes would delay the notice of a real power loss by seconds. Gaps in which the kernel answered now lengthen only the wait for a node whose kernel answers.
- **Each peer has its own past,** since the false silences named the same few hosts. A rack that goes dark on three hosts overrides that, or one such host would hold up every rack's failover.
- **A dark rack gets 450 ms.** 400 would be the stall of 300 ms and the gap before it, with nothing to spare.

## What went wrong on the way

- Three racks that were still quiet at first counted as trouble here. A test that cuts three machines at once then took 2 s longer. Peers that have not come back now count only if most racks are quiet, and a node has over five peers.
- The first report that node 0 was late was an empty message, which is never sent. Its third follower then took 1.45 s to notice.
- Both ends of a pair dial at a restart, and the second link replaced the first, so every report was sent again. That was 190 to 247 messages in the first second of a shard, by chance. The first link now stays.
- A pause after each survey of a process's calls made ordinary timeouts late. It now applies only while one is overdue.

## Heartbeats

An owner used to beat ten times a second to every follower, and each follower back. Only the owner's loss is urgent, so now it beats fast to two followers of each shard, who tell the rest.
One watcher would be cheaper, but may be lost with the owner. An owner learns of a follower's loss from packets that go unacknowledged.

## What each change gains

These are simulated, in `tests/store/liveness_test.cc` with 30 nodes in ten racks, and in `tests/joined_sim/cost_test.cc`. None has been measured on separate hosts.

| Change | Gain | Cost |
|---|---|---|
| Acknowledgements | A node that pauses for 1.9 s again and again causes no failover and no rehearsal | A frozen node is replaced after 2.5 s, not 0.55 |
| A peer's past | Stalls of 350, 600, 400, 1,200 and 2,000 ms in turn cause no failover | Its real loss is noticed up to 2 s later for 30 s |
| Late racks | Stalls of the whole network for 1.5 and 4 s cause no failover | A node that is cut off resigns up to 2 s later |
| A dark rack | All its shards have new owners within 470 ms, against 570 for one machine | None seen |
| Watchers | Five idle nodes send 913 packets in 6 s, not 1,480. Of 30, each sends 36 messages a second | A report and a question to each peer whenever an owner is late. Nothing changes under load |
| One dial | A frozen node is not dialled again for 15 s, where each peer dialled every 400 ms | |
| Overdue calls | Under 80 looks at a call in its grace of 30 s, where polling every 50 ms took over 600 | News that ends a grace early is noticed up to 500 ms later |

## Left to do

The name service's links, a volume's link to its shard, the supervisor of servers and the coordinator's surveys still have limits of their own.
The syncs of a light node are its followers', which take the log with each heartbeat. They have not changed.
