# A restart that waits for less, and floods nothing

## Problem

In release 0.3.1, 300 lightly loaded nodes were back 1.94 s after a power cut, and restores waited for elections that ended up to 1.55 s after the launch.
Each node's work also grew with the site. At 20, 40 and 80 nodes it read 5,400, 12,600 and 36,500 beacon signals, and borrowed 4,500, 8,700 and 26,200 names.
With ordinary threads carrying the packets, 40 nodes on five cores were not back in 22 s.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| A node rehearses the shards that it last owned | In a prototype, with peers 0.5 s late, 2.02 and 1.71 s became 1.36 and 1.21. None with prompt peers | A node that returns to a running site may restore for a quarter of a second in vain, if it hears of no new owner within 30 ms |
| Replicated servers signal only when a start goes badly, and nodes pass on only what a caller may need | In the simulator an ordinary restart has no signal. A prototype took 80 nodes from 11.1 to 9.8 s | See below |
| Nodes ask each other for single names, compare digests, and follow changes in place of polling | With no replica, three nodes with 300 names send 1.4 tables' worth of bytes in 30 s, heartbeats and dials included. A prototype gave 8.2 s | A restarted node takes 10 s, not 1.4, to find a replicated server that a restarted replica cannot hear |
| Standbys open late, and one shard at a time, but for four on an idle node | Their 90 core-ms a node leave the restart. A prototype gave 8.3 s | For up to 10 s a failover must first open its copy, `status` shows it as lacking, a drain waits, and the log is not trimmed |
| [A cheaper handshake](handshakes.md) | Four to five times less CPU for each | Taken out again, since the protocol was our own code |

The prototypes' figures are one run each. The finished changes were measured only together, with `tools/benchmark/restart.py` on a machine whose load was 90 to 130. So trust the counts more than the times.

| Build | Nodes | Cores | Checker | Back, s | Silences | A node's dials | Its core-ms |
|---|--:|---|---|--:|--:|--:|--:|
| Before (`1fe5871f`) | 20 | five, shared | passed | 1.97 | 0 | 119 | 377 |
| After | 20 | any | passed | 0.93 | 0 | 65 | 248 |
| After | 40 | five, shared | passed | 9.5 | 0 | 311 | 833 |
| After, with `perf` tracing the dials | 40 | five, shared | **failed P10 and P12, among others** | never | 1,355 | 251 | 796 |
| With the new failure detector too (`f2b6260e`), at a load of 280 | 40 | five, shared | passed | 8.2 | 14 | 186 | 591 |

Each is one run. The first two had different cores, so their times do not compare. The marks for 40 nodes are 8 s, 110 dials and 850 core-ms.
The traced run had all its processes running after 5 s, and then collapsed, with 468 resignations and up to 60 dials a second from each node. **So these changes alone do not end the collapse.** Only the last row has the new failure detector.

## Who decides that a signal is needless

**Wrong guess.** At first a replicated server stayed silent for 15 s, since callers wait 30 s for it anyway. Random faults in `tests/call_sim` then gave false timeouts in one seed of 60:
after a long outage the callers have used that wait up. The server cannot know this, but a node can, because no caller waits longer than its node has run.
So the server tells four nodes after a second, and a node that has run for under 15 s keeps that to itself.

That left [a gap](bugs/young-nodes-kept-signals-back.md) when only some nodes were young, so an older node now says when its callers may need the signals.

A node that has no replica, and too few other nodes to check its table against, gives its callers no entry. They could not know that the server is replicated, so the table now tells them to wait.

`names-twice` and `late-servers` in `workloads/late.toml` failed P12 with replicated servers, with and without these changes. `late-servers` did so on 0.3.1 too. The lab was wrong. Their steps start a stopped server while the name service is away.
That command waits for the service, so the server was off and its shard said so, but the lab took it for up from the command's launch. It now allows for that wait.
A second reader found that the allowance holds only for a replicated server that a step stopped, and only until the first names replica returns.
The command could skip the service and start the volume that its folder names. But that may be one which a rebind has stopped and not yet fenced, and nodes that missed the rebind would call it.

## What a restart still costs

`perf` sampled four machines with 60 processes and four servers each, from the power's return until all were running.

| Threads | Share after 40 s of load | After 14 s |
|---|--:|--:|
| Programs, three quarters of it in their own code | 43% | 40% |
| The main threads of nodes, server hosts and the other parts | 26% | 27% |
| Restores | 17% | 8% |
| Pages that come on demand | under 1% | 12% |
| etcd | 6% | 5% |
| Opening the servers' copies | 3% | 2% |

The shorter run took a quarter more CPU in all. Its processes were too young to have whole working sets on record, and by the amount filled they then fetched their whole heaps.
In the main threads of that run, sending was the largest item, at 3% of the whole.

## Not built

- **Starting servers before restores.** Their host already loads with the node, and it and the threads that open their copies outrank programs. In the profile, copies were opened while the first restores ran.
  A server cannot start before its shard's election, since only then is the end of its log known.
- **A table that does not grow.** Each node still gets every server's entry from two replicas, twice in a restart, and dials each host that it calls. That is about 8,000 entries at 300 nodes, by arithmetic.
- **Spawning without a copy of the node's descriptors.** All spawning was under 2% of the profile.
