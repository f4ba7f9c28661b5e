# Priorities on full hosts

## The question for separate hosts

At full size the median call took 144 ms on hosts that were 14% idle, and the lab's pings of the judge took over 20 ms 28,000 times. The ordinary threads that carry a host's packets seem to wait for a core.
Do they wait behind programs, behind the node's workers, or behind its loop at nice -15? One machine has no such tunnel. Fifteen hosts at `thirty` load a node as the full site does.

The first runs showed that they wait for nothing much: a round trip took 2 ms under load, and yet a call took 33. So a second question is whether the loops wait behind the other machine's programs, which are in another scheduler group.

## Method

Three sites ran `thirty` with no fault, on two sets of 15 virtual hosts, with the coordinators stopped so that nothing moved. The first was `d9a4f700`, and the others `efbaaa4c` with a switch for the period of the log's slots.
Every 5 to 8 s a script gave all hosts the next setting. Latencies are from the nodes' own histograms, whose steps are 20, 50, 100 and 200 ms, so they are rough. None of these runs was checked.
The hosts lost 4 to 18% of their time to other tenants, and that moved latency more than any setting did. So each cell lists every round.

## Nothing helped, and nothing was changed

| Setting | p50 with it, ms | Without, in the same rounds |
|---|--:|--:|
| Programs in `SCHED_IDLE` | 56; 62; 76; 66 | 63; 64; 64; 74 |
| Loops and servers at nice 0 | 65; 62; 70; 66 | the same |
| Reno in place of BBR | 42; 47; 58; 46 | 43; 58; 47; 51 |
| Links for blobs paced at 12 MiB/s | 61; 56; 52; 48 | the same |
| Programs in a cgroup of a tenth of the weight | 34; 62; 73 | 47; 46; 59 |
| Both machines of a host in one cgroup | 49; 64; 92 | the same |
| The machine's session at nice -10 | 52; 49; 38; 52; 56 | 55; 51; 38; 54; 64 |
| Slices of 1.5 ms for the loops, not 0.1 | 48; 45; 42; 51; 62 | the same |
| Both of those | 52; 41; 43; 52; 55 | the same |
| Loops in `SCHED_FIFO`, as a bound | 60; 43; 36; 52; 60 | the same |

- **Wrong guess: the tunnel waits.** It has a session of its own at nice -10. Under load a ping between hosts took 2.0 ms at the median and 4.0 at p90, against 1.9 and 2.3 on idle hosts. A synced write of 4 KiB took 0.7 ms.
- **Wrong guess: the loop's wait for a core is the latency.** A node's loop ran for 280 ms of each second, and waited for 383. In `SCHED_FIFO` it waited for 42, and its timers were 0.6 ms late and not 3.4. Calls were no quicker.
- **Wrong guess: the longest slots are the latency.** They are the right choice for such hosts:

| [Slots](slots.md), ms | p50, ms | Hosts idle, % | A host's packets a second |
|--:|--:|--:|--:|
| 2 | 34; 39; 35; 32 | 18 to 20 | 7,260 |
| 4 | 34; 34; 33; 32 | 19 to 21 | 6,630 |
| 8 | 32; 31; 34; 33 | 23 to 24 | 5,830 |
| 16 | 33; 35; 37; 33 | 24 to 27 | 5,200 |
| Chosen by each node | 33; 36; 32; 33 | 24 to 27 | 5,330 |

## What is not explained

By those round trips and syncs, a write could take 8 ms. **We did not find where the rest goes.** Two observations may help.

- On hosts that lost under 10% of their time, a write waited 22 to 130 ms at its own node, and usually about 30, even with slots of 4 ms and loops in `SCHED_FIFO`. That is one commit, which needs two partners. Some of those were slow hosts, and all take the node's blobs through the same tunnel.
  The pings did not go to partners in particular, and their own syncs were not timed.
- On hosts that lost 18 to 38%, writes waited for seconds at their own node, while the oldest checkpoint was 40 to 70 s old. In `SCHED_FIFO` their loops were not what they waited for.

The next step is to time a commit's stages on the nodes: the round's departure, its arrival, the follower's sync, and the answer.
