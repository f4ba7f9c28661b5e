# Growing the site on separate hosts

What each step towards the full size showed. The scales are those of `workloads/growing.toml`, and the latest figures are in
[full-size.md](full-size.md).

## Up to sixty nodes

The hosts were virtual, with four AMD EPYC cores and two nodes each. Their traffic went through tunnels, which took a
third of a core on each. Their host dropped unsynced writes at each cut. Every row is one run, and they
came in this order over 40 minutes, on a main that was changing, so small differences mean nothing.

**Every run passed the checker. With the reference load on each node, none has a time to resume,** because
the load never ran for 30 s without a 250 ms window whose p99 was over 50 ms. "Probed" is when the other two
conditions held.

| Scale, hosts | Scenario | Commit | Calls a second | p50, p99 ms | CPU µs a call | Restored, probed, s |
|---|---|---|--:|--:|--:|--:|
| `ten`, 5 | `site-restart` | 4f0af7f | 6,669 | 8.6, 31 | 586 | 1.07, 1.87 |
| | `steady`, with priorities changed half way | 4f0af7f | 6,653 | 7.9, 26 | 551 | |
| `sixty`, 30 | `site-restart` | 585862e | 40,014 | 8.8, 30 | 521 | 1.16, 2.47 |
| | `leaders-loss` | 585862e | 40,014 | 9.2, 47 | 524 | 0.84, 1.80 |
| `site-light`, 30 | `site-restart` | 1b7ec01 | 20,022 | 4.4, 16 | 952 | 1.54, 2.94, **resumed in 2.94** |
| `sixty`, 30 | `hiccup` | b1189b8 | 39,993 | 8.8, 35 | 538 | no failover |
| | `dark-rack` | b1189b8 | 40,047 | 9.3, 52 | 543 | 38.4, 38.5 (see below) |
| | `storm` | b1189b8 | 40,015 | 9.2, 46 | 538 | 0, 0.13 |
| | `site-restart` | 19a8c37 | 39,980 | 8.4, 61 | 552 | 1.18, 3.66 |
| | `rack-loss` | 19a8c37 | 39,975 | 8.5, 49 | 544 | 0.82, 2.35 |

At `sixty` about 2,200 calls were in flight, and Perdure added 555 to 595 KiB to a process. The hosts kept 74 to 80
of their 120 cores busy: 37 for nodes and processes, 8 for servers, and 0.7 for the lab. The last `site-restart`
reached every case of P11. The real cut followed the strike by under a second, but by 13 to 26 s in the
first run, in `site-light`, and at the last cut of `dark-rack`, which left the kernel time to write back.

### What broke

- **The tail of the steady load.** A window's p99 is typically 25 to 45 ms, and 60 to 80 with a rack down. Under load a
  round trip took 1.7 ms (p99 6 to 11), and a synced write 0.3 ms (p99 3 to 6). A call needs two of each. A node's loop
  ran for 21% of the time, and waited for a CPU for another 32 to 44%.
- **Survivors of a rack loss** had a p99 of 178 and 279 ms.
- **A returned rack** answered its waiting calls in 2.0 and 3.4 s. Its shards were home only after 58 s, so the load ended before
  the return had a time. Every node then had 133 or 134 processes.
- **`dark-rack` is timed to the last move.** Eight shards were handed back to their home after the site had run for
  20 s or more, and the figure counts their processes as down until then. Every process was running after 3.7 s.
- **With all 2,300 parts** on 30 hosts, a restart gave 31 false timeouts, and nodes took each other for silent at both starts.

### What we tried for the tail

At `sixty`. Those marked * were switched on for 12 to 15 s of a running site, and give a typical window.

| Change | p50, p99 ms |
|---|--:|
| None | 8.7, 28 |
| Nodes' loops in `SCHED_FIFO` * | 10, 40 |
| Servers too * | 53, 220 |
| Programs on two cores, and nodes and servers on the others * | 8.7, 29 |
| Nodes and servers at nice -15 * | 7.7, 23 |
| No dirty pages, so next to no checkpoint traffic | 6.9, 23 |
| CUBIC in place of BBR | 8.1, 31 |
| `kernel.sched_autogroup_enabled=0`, on a later commit | 7.4, 22 |
| The same, with programs at nice 19 * | 6.2, 18 to 39 |
| The same, with programs in `SCHED_IDLE` * | 4.5, 17 to 28 |

We first guessed that checkpoints block the tunnel, and then that BBR's probing does. Neither explains much.
`SCHED_IDLE` at first seemed to do nothing, because each program had a session, and so a scheduler group, of its own.
Commit 19a8c37 ended that, but its two runs had the worst tails of all. That may be the hosts, or it may be that a node
now shares one group's weight with its programs. The two have not been run in turn.

### What a restart sends to names and to a server

Open connections and TCP segments received, from the launch until a second after every process ran.

| Scale | Nodes, servers, handles | Names replicas | The busiest replica | The busiest server |
|---|--:|--:|--:|--:|
| `ten` | 10, 66, 27,000 | 3 | 59, 446 | 10, 1,593 |
| `sixty` | 60, 400, 160,000 | 3 | 358, 3,174 | 60, 4,418 |
| `site-light` | 300, 2,000, 80,000 | 8 | 1,425, 9,820 | 275, 1,377 |

A replica gets 7 to 9 segments for each connection at every size, so that follows nodes and servers. A server has one
connection for each node. Its segments include the probes and a second or two of ordinary calls, so they follow the load.

## Finding the tail

We had looked at whole sites. A list of where each slow call came from (`slow-calls.tsv`) showed that at `sixty` 12 of the 60 nodes made three
quarters of them, as callers. Their hosts were 74 to 82% busy, where most others were 58 to 68%: the hosts differ in speed. A site of five hosts may
have no slow one, and `ten` resumed from a restart in 1.51 s with no change at all.

Each trial below was switched on and off in one running site, for 6 to 10 s at a time. Other tenants came and went, so small differences mean nothing.

| At `sixty`, on four cores | p50, a typical window's p99, ms |
|---|--:|
| No change | 7.9, 52 |
| Programs in `SCHED_IDLE` | 7.1, 47 |
| The same, with slices of 0.1 ms for nodes and servers | 7.0, 58 |
| Those slices, with programs at nice 19 | 6.8, 45 |

From that we concluded, wrongly, that scheduling could not help, and went for the hosts' CPU.

| 20 nodes on ten hosts | Busy cores of a host | Packets a second | MB/s sent | p50, ms |
|---|--:|--:|--:|--:|
| A record waits for 2% of the time since the last, 2 ms at most | 2.49 | 8,800 | 49 | 5.7 |
| 4 ms at most | 2.55 | 8,700 | 48 | 6.0 |
| 10%, and 4 ms | 2.45 | 7,800 | 50 | 6.7 |
| 10%, and 8 ms | 2.27 | 7,200 | 44 | 6.4 |
| Three times the waste in blobs, before it had built up | 2.38 | 8,300 | 31 | 5.4 |
| Programs woken on any CPU | 2.53 | 8,800 | 49 | 5.9 |
| Blobs written every 150 ms | 2.40 | 8,700 | 47 | 5.5 |

We took the 10%, with a limit that follows the time that commits take, so that a quick network keeps its 2 ms.

At 120 nodes on hosts of five cores, p99 was then 22 ms, and there was still no time to resume: one host made 1% of the calls slow. It was a fifth idle,
but each node's loop ran for 40% of the time and waited for a CPU for the other 60%. Linux shares the CPUs among sessions. So each of the 13 servers
weighed as much as a node with its 133 programs, and inside the node's share the loop was one of many. That is the harm that commit 19a8c37 did.

| At `two-fifths`, 9 to 11 s each | p50, a typical window's p99, the worst, ms |
|---|--:|
| No change | 7.7, 25, 195 |
| Slices of 0.1 ms | 7.3, 27, 47 |
| Programs at nice 7 | 6.9, 23, 46 |
| Programs at nice 19 | 6.8, 25, 276 |
| The same, with the slices | 6.5, 22, 48 |
| Programs in `SCHED_IDLE` | 6.9, 22, 58 |
| The node's session at nice -10 | 7.9, 22, 40 |
| **The same, with programs at nice 19** | 7.2, 20, 23 |

The worst windows of the first and fourth rows came in one bad spell, soon after the start. Only the last row had no window near the limit. It needs
privilege, so it is a setting, `dedicated`. That raises the loop and does not lower the programs, so nothing starves where sessions are not
groups, and the loop also comes before the threads that restore. No change that an ordinary user can make was clearly better than none.

| At `two-fifths`, one run each | Restart: back, resumed, s | Rack loss: back, resumed, s | Survivors' p99, ms |
|---|--:|--:|--:|
| Without `dedicated` | 4.57, never | 2.26, never | 190 |
| With it | 2.62, 2.62 | 1.38, 1.38 | 95 |

It has a price. CPU for a call rose from about 520 to 580 µs, probably as a prompt loop batches less. And the slow calls are now those of a busy
server on a slow host, which has to yield. Giving servers a weight in between was not tried.

## The whole site

We could get neither 150 hosts of four cores nor 100 of seven, and at last got 80 of eight. Four nodes take 9 GB, which was more than
the disk whose power can really be cut, so these runs used the lab's own cuts. Nothing had to be fixed for the site to run and pass.

- **Starting 40,000 processes takes 42 to 47 s.** Some hosts send 400 MB/s meanwhile, and nodes take each other for silent. A run has 150 to 240 false
  timeouts, even with no server down. We suspect the start, but did not trace them.
- **The balancer moved 100 shards in each run,** since a node on a host with three has more cores than one on a host with four. The lab now
  gives its machines equal sizes.
- **A burst of packets follows a restart by 6 to 7 s.** A host sends 6,000 to 10,000 more, and repeats 400 to 1,400. That is one for each link to a server, so
  we blamed the settles that go alone after 5 s. Spreading those over 12 s (the commit "Spread the settles that go alone over
  several seconds", which the runs from seed 311 on had) changed nothing, and was undone.
- **Silences lead to needless failovers.** In one restart four shards changed owner 9 and 26 s after the launch, with no fault. The clock counts them.
- **A returned server is slow to catch up.** The busiest takes 8 to 9 s over 40 s of calls, and its new calls wait behind them.
- **The judge** checks 40 million calls in under a minute on 8 cores.
