# Rounds in common slots

## The problem

A loaded node began about 300 rounds a second, and each synced three disks. The rounds of different nodes came at random times, so they hardly shared: a node made about 800 syncs a second.
At the full size a host was only 10% idle, and a fit showed that it paid about 94 µs for each packet that it sent, beside our own CPU. So the log had to make fewer rounds, and fewer syncs for each.

With today's placement a round reaches two peers, and a node follows two others. They are not the same two. Each shard has a further member, so a node feeds about nine more.

Figures for a record are from the simulator (`Traffic.*`): 20 nodes, each with 500 patient records a second. They count no bare TCP acknowledgement.
**Nothing here ran at `box` or on separate hosts.**

## Ways to share a sync

| Way | For one sync every T, a record waits | Why, or why not |
|---|---|---|
| Rounds further apart | 1.5 T on average, and 3 T at worst | The plain timer's curve |
| Each node syncs at its own pace | 1.2 T, and 2 T | It waits for the last of two followers. It sends three times the packets of the first row, to save a fifth of the wait |
| Teams of three whose rounds answer each other | 0.5 T, and T | It needs a new placement, and a shard that has moved belongs to no team |
| **Common slots, and a sync that waits for the slot's rounds (chosen, `7afac316`)** | 0.5 T, and T | It works with any placement |

The first three rows are arithmetic, and were not built. [An earlier trial](commit-path.md#when-a-round-leaves) of a common grid gained nothing, because each sync began with the first round that came.

| Round trip, ms | | Packets | Syncs | A commit's p50; p99, ms |
|---|---|--:|--:|--:|
| 0.3, with 833 records a second | Before | 1.80 | 1.16 | 1.4; 3.8 |
| | Slots of 2 ms | 2.02 | 0.68 | 1.7; 2.8 |
| 1.5 | Before | 2.10 | 1.20 | 3.9; 6.1 |
| | 4 ms | 1.94 | 0.56 | 4.6; 6.7 |
| 5 | Before | 1.88 | 1.02 | 8.4; 9.9 |
| | 8 ms | 1.15 | 0.26 | 10.2; 14.2 |
| 14 | Before | 1.86 | 1.01 | 17.6; 19.6 |
| | 16 ms | 0.63 | 0.38 | 23.3; 31.6 |

**So each commit is slower at the median, by 0.3 ms on a quick site and by 2 ms on a slow one, unless the saved CPU shortens its queues.** On the quickest site it also sends 12% more packets.
A write's second commit loses less than its first: it leaves a whole number of periods after that, and the server's work falls in between. No separate deadline for the two was built.

In the lab, five loaded nodes on a machine that other work kept full made 470 to 700 disk writes a second each, of which about 250 were the log's. The commit before made 750 in one such run, since starved nodes batch anyway.
The latencies of those runs say nothing. With an MTU of 60,000, a link to a partner carried 116 to 138 packets a second each way, and 26 to 30 bare acknowledgements.

`chatty.toml` ran twice on that machine, side by side with the commit before this work. The new build also had other changes, to checkpoints and links.

| | Before | After |
|---|--:|--:|
| CPU for a call, µs | 514, 519 | 462, 489 |
| Packets for a call | 3.8, 3.7 | 3.1, 3.4 |
| A node's disk writes a second | 892, 865 | 537, 604 |

## The clock

Wall clocks differ by more than a period. So each packet carries the sender's own count of time, and the receiver's jumps forward to that. Neighbours then differ by one quick trip at most, with no estimate of round trips, and for about seven bytes a packet.
Nodes that start 1.7 ms apart make 0.56 syncs for a record, as nodes that start together do. Without the jump they make 1.13.

## The period

It follows the time that commits take, which shows full cores, slow disks and long trips alike. So an idle host that is far from its partners also has long slots.

- **Wrong guess: that the usual commit time is steady enough.** It remembers 16 flights, which is two or three rounds. In the lab, nodes flipped between 4 and 8 ms, and made 1.4 syncs for each round. The period now follows the mean of 64 rounds.
- **Neighbours with different periods have the worst of both.** With commits of 2.6 ms and a step at 2.7, they made 1.05 syncs and 2.5 packets for a record. The steps are now lower, and each is kept over a wide range.
- **Slots of 16 ms are only for commits of over 12 ms,** since they would make a p99 of 50 ms unlikely on a site that is calm.

## Patience

A record could wait for a tenth of its process's last pause. With random calls, five a second, 18% would then miss a slot of 8 ms by arithmetic, and each would begin a round. A checkpoint's commit had no patience at all.
Patience now goes by the longest of three pauses. At a tenth of that, 8% of the lab's rounds were still out of turn, so it is half of any pause of 20 ms or more.
**The first three calls of a burst therefore wait for slots on a busy node,** where only the first did. A mean of the pauses would have slowed a dozen.

## The fourth member

Each feed cost four packets: the slice, the answer at the next heartbeat, and a bare acknowledgement of each. It now comes every 200 ms, and is answered after its sync, which on a busy node is before TCP's own answer is due (`18d77668`).
That saved 0.15 packets for a record. With the bare ones it is 360 a second against 135, by arithmetic. A committed record is on three disks for 200 ms, where it was for 100.

Two tests had passed by their seeds. One gave a lone survivor 4.5 s to time a call out, which the code before missed on 19 of 24 seeds. Its limit was raised, and then [restored](bugs/late-doubt-of-a-lone-survivor.md).
The other expected the owner's disk to refuse a blob first. Two followers' disks now do, so it offers the owner one more.

## Leaving the long slots

A commit's time counts from its round, so it leaves out the wait for the slot. In the simulator, six sites were overloaded for 3.5 s until their median was about 40 ms. Within 4 s, five were back at their earlier median.
The sixth has commits of about 4 ms, between two steps. It kept slots of 8 ms, with a median of 7.7 ms where it had had 6.8.

## Tried, or left

| Idea | Result |
|---|---|
| A limit for late commits that rises until one in 32 is late | With every node stalled for a tenth of the time, it saved 0 to 0.09 packets of about 1.2, and lengthened the worst commits. It was never committed |
| Acknowledgements ride on a round that goes the other way | By arithmetic, 250 packets a second at 8 ms, for 3 to 11 ms on each write. It needs teams of three |
| One device request for a sync | The write is already direct, with `RWF_DSYNC`, into written space. A device with a cache and no FUA needs the flush |
| Less work for each record at a follower | Parsing slices takes 1.4% of the loop, and all of the store's functions 10% |
