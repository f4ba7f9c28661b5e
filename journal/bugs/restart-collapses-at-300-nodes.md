# A restart of 300 busy nodes collapses

**Open.** One loop is damped, but the run has not been repeated since.

`site-restart` at `site-light` (85bd63b6, seed 9322): 300 nodes, 2,000 replicated servers and 4,000 processes on 30 hosts of four cores.
4.5 s after the power returned, 2,314 processes ran. The site then churned until the lab stopped it, some 95 s later.

## Evidence

Lines in the nodes' logs, by second of the clock. The nodes started 0.25 s into second 0. There are 2,700 shards, and each member logs its own need for spares.

| Second | Elections | Servers started | Silences | Spares needed | Owners that resigned for lack of a quorum | Seedings |
|---|---|---|---|---|---|---|
| 0 | 1,336 | 255 | 0 | 3 | 0 | 0 |
| 1 | 1,330 | 1,498 | 3 | 2 | 0 | 0 |
| 2 | 23 | 234 | 161 | 8 | 0 | 0 |
| 3 | 1 | 5 | 613 | 676 | 2 | 0 |
| 4 | 10 | 8 | 839 | 1,883 | 69 | 8 |
| 5 | 10 | 7 | 597 | 2,059 | 344 | 98 |
| 6 | 19 | 14 | 510 | 1,258 | 560 | 79 |
| 7 | 75 | 13 | 712 | 1,118 | 338 | 81 |
| All 95 | 9,957 | 7,807 | 69,569 | 98,513 | 7,386 | 4,104 |

- **The store's restart worked.** Within 3 s there had been 2,689 elections and 1,987 starts of servers.
- **False silences come first.** No node was down. Spares, resignations and seedings follow in that order, so spares do not start it.
  Silences were at their lasting rate, about 730 a second, before any seeding. In ten seconds the median node found 14 different peers silent, and the least 6.
- **Spares flap.** The median need lasted 1.3 s.
- **The lab's probes blame the network.** In ten seconds they counted about 3,100 network stalls, 280 of disks and 3 of CPUs. Steady running had 180 to 450 network stalls.
  etcd timed out too, and the coordinators lost their office six times.
- **Steady running had no silence, and little room.** It took 86 of the 120 cores, only 49 of them in nodes, servers and the lab. The hosts sent 1.7 million packets and 1.8 GB a second: 84 packets a call.
- **The first start had the same storm, and came out of it.** All shards were owned and all servers started by 6 s. From 10 to 35 s there were about 9,000 silences, 6,000 needs and 1,400 seedings.
  That does not explain its 90 s: no process counted as started before 66 s. Storage servers logged "it waits for the name service" all that while
  (952 of 1,000 around 30 s, 722 around 50 s, 241 around 70 s), and network stalls stayed above 1,100 in ten seconds, long after the silences had died down.
- **The restart for collecting the data calmed down** in 8 s, after 2,500 silences. Its restores failed, so it had little load from processes.
  All the "cannot be restored" lines are from then, and are no cause of this.
- **The checker reported P1, P3, P4, P11 and P13 broken**, besides the timing properties. That is not explained here.

## What a false silence costs

This is from the code. No share has been measured.

| When | Work |
|---|---|
| 200 ms | The successor restores the owner's processes as a rehearsal. This is not logged |
| 550 ms | The link is closed. Both ends dial every 400 ms, and a handshake lives 4 s, so ten can be under way from each end. A new session repeats every report |
| No owner | Members beat ten times a second to each other, and not once |
| 200 ms short of a quorum | Both spares dial the members, copy the log and its blobs, and seed copies. A release erases that, so the next need copies it again |
| 1 s without a quorum | The owner resigns, unless spares are on their way. Its processes are restored and its servers restart, with their beacons and new connections |

## Guesses

- The trigger is the first traffic between 300 nodes and 2,000 servers that have just started (beacons, registrations, handshakes, calls), with the restores, on hosts that have under 30% to spare. It fits the time of the first silences.
- The 37 cores outside the site's own programs are the kernel's network work, and the hosts' network is the limit. An older release restarted in 2.9 s on such hosts, but the two have not been compared under one load.
- The broken P1, P3, P4 and P11 come from the last restart, whose restores failed, and from processes that never drained. **Do not rely on that.**

## The damping

[The failure detector](../failure-detector.md) has since replaced it.

On a site of 32 nodes or more, a node that suspects overload waits 3 s longer before a peer is overdue or silent (`store/peers/mesh.cc`).
It suspects that for 15 s after its start, and while six peers have each, in the last 10 s, been heard after a gap that passes for silence and is under 5 s.
Gaps that it bore with count too, so its patience lasts as long as the overload. No rule of safety depends on these timers.

A longer wait for the spares alone was not chosen. It removes one row of the table, and an owner that has no spares coming resigns after 1 s, which costs more.

`tests/store/overload_test.cc` stalls each of 32 simulated nodes for 2 s in turn. Elections and notices of rehearsals fall from 112 to 0 just after the start, and from 768 to 0 in six later rounds.
The simulator does not make work slow a node, so this shows the damping and not the cure. The constants are judged from the one run above.

The cost: a real loss in those periods takes 3 s longer to fail over. That includes the 10 s after a short partition or stall that hid six of a node's peers.
Smaller sites are left alone, since the collapse has not been seen on one.

## Next steps

1. Repeat the run. Explain any broken P1, P3, P4, P11 or P13 before all else.
2. Record each host's CPU, dropped packets and retransmissions in the first 5 s, and repeat with pinned servers, to find the trigger.
3. Find why servers wait a minute for the name service at the first start.
4. Cut the steady 84 packets a call.
5. Keep one dial in flight to each peer, with a growing pause.
6. Let spares linger when every member is back too, so that a second need copies nothing. Limit the seedings that a node runs at once.

**Since.** [One more run](../runs/separate-hosts-0.3.0.md#site-light) with the longer wait came back in 34 s, with 467 failovers where there had been 5,923.
