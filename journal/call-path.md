# Where a replicated call's time goes

## Problem

With replicated servers (f79a814a), p50 at `box` went from 3.7 to 7 ms, p99 from 12 to 19 ms to 23 to 28, and the CPU for a call to 1.16 times that of 0.2.0.
Two restarts of three never settled, because some window's p99 passed 50 ms.

## Method

As [before](weights.md), switches were flipped inside one run, in random order, for 1.7 s each. Each stage also fed a histogram. The commit "Try waits, weights and flushes inside one run of the lab" has the script.
Disks were in memory.

| Run | Size | Phases of each | Host |
|---|---|--:|---|
| A | five machines on eight cores | 4 | beside other work |
| B | `box` on 32 cores | 9 | ran nothing else, but lost 1.3 cores on average to other tenants |
| C | as A | 6 | beside much other work |

So counts can be trusted, and only large differences in times.

## The floor

A write is two commits in a row: its caller's, and then its server's. Each is a wait for company, a round trip and a sync.

| Median, ms | A | B | With idle cores and no waits, estimated |
|---|--:|--:|--:|
| A sync of the log | 0.2 | 0.66 | 0.1 |
| A commit | 1.1 | 3.8 | 0.3 |
| At the gate: a wait and a commit | 3.2 | 6.3 | 0.3 |
| A read at its server | 0.39 | 2.2 | 0.2 |
| A write at its server: that, a trip to its node, a wait and a commit | 3.8 | 7.5 | 0.7 |

## Three causes

| Cause | Change | Without it, and with |
|---|---|---|
| Each server's record began a round of its own | A call carries its caller's patience, and the record waits that long for company | B: 669 and 507 syncs a second on a node, whose loop ran 412 and 379 ms a second. A write took 6.3 and 7.5 ms at its server. A, where the other two were flipped with it: 1,146 and 760 syncs, and p50 5.2 and 6.8 ms |
| Every 3 s a storage server stopped while it synced each file that it had written | It syncs them while calls go on, and then stops only for the last few | The pause's median and p99. A: 15 and 120 ms, and then 3.2 and 25. B: 18 and 120, and then 5.3 and 85 |
| Servers' nice of -10 did nothing. Each had a session of its own, and Linux shares cores among sessions first. It had also cost them their short slices | The [server host](server-host.md) takes its node's priority, session and slices included | B, for the session alone: a host waited 311 and 104 ms a second for a core |

The first buys CPU and packets with about 1.5 ms of a write's latency. One restart at `box` with all three and the host, on a quiet machine, had 1,070 µs of CPU for a call. That was 1,210 to 1,261 before, and 1,059 to 1,088 in 0.2.0,
both on another day's machine. It settled after 3.7 s. But **p50 was 9.4 ms and p99 32**, so latency did not improve.

## What is left

**Loops wait for cores.** In B a node's loop ran 379 ms a second, and waited 305, with ten cores idle. In a trace of five machines, loops were pre-empted for about as long. Other nodes' loops, server hosts and
programs each held the core for a quarter of that. The first is the lab's own doing, since its machines share cores.

| Tried | The loop's wait, ms a second: B; C | A commit, ms | Median p99 |
|---|--:|--:|--:|
| Nothing | 305; 293 | 3.8; 2.7 | 34; 37 |
| A wait for company of 2 ms; of 1 ms (B) | 312; 352 | 3.8; 4.5 | 37; 49 |
| Programs in `SCHED_OTHER`, with slices of 100 µs (B) | 313 | 3.8 | 40 |
| The node's session at nice 0 (B) | 409 | 3.8 | 56 |
| 4 ms more before a commit counts as late (B) | 285 | 3.8 | 38 |
| A program that has blocked wakes on any CPU (C) | 294 | 2.7 | 37 |
| Loops with slices of 3 ms (C) | 286 | 2.7 | 39 |
| Programs at nice 19 (C) | 260 | 1.9 | 43 |
| Programs in `SCHED_IDLE` | 148; 190 | 1.6; 1.6 | 23; 35 |

Only the last clearly helps. We did not take it: by the weights' arithmetic, a program would get almost nothing of a core that any other session wants. That was not measured.

**Flushes probably still show.** In that restart's steady phase, over 150 of the calls over 50 ms were to the two busiest storage servers, in bursts a few seconds apart. A flush still runs its statements and syncs SQLite's log while calls wait.
Moving those aside too needs a storage server's lookups to do without the rows that are being flushed.

**Wrong guesses.** The shorter wait and `SCHED_OTHER` had looked best in the earlier trial, and gained nothing here. We also expected that a loop mostly waits behind the programs that it wakes on its own CPU.

## A second look

**It gained nothing, and the targets for latency, CPU and bytes are still missed.** The profile and the trace are each from one run of d056e9a7, with six machines, 798 processes and 40 servers on ten cores beside other work.
Those had a p50 of 7.3 and 7.2 ms, a p99 of 28 and 30, and 7.3 packets for each call.

| CPU for a call, by samples | µs | Of which |
|---|--:|---|
| A node's loop, in user code | 340 | `memmove` 19. No class has over 8 |
| The same, in Linux | 280 | `send` 105, `recv` 35, `epoll` 30 |
| The server host | 200 | user code 125, `send` 39 |
| Checkpoints' workers; standbys' | 95; 60 | |

So no one function is worth removing. The cost is the number of hops.

**The tail is not the flushes.** Writes had a p99 of 29.2, 28.6 and 29.2 ms at storage, queue and ledger servers. Slow calls came in bursts, each spread over many servers and machines.
A machine's programs waited 985 ms a second for a core, its node's loop 262, and its server host 89. When a wait of over 1 ms ended, another core was idle in 83 to 86% of cases.

We guessed that this comes from waking each program on its node's core. So the commit "Try four ways of waking programs inside one run of the lab" changed that every 1.3 s.
It ran three times at `box`, on 32 cores that ran nothing else, with about ten phases of each way in a run. The checker passed all three. Each cell has the median phase of each run.

| A program wakes on any core | p50, ms | p99, ms | Busy cores |
|---|---|---|---|
| If it usually computes for long (kept) | 6.8; 6.3; 8.9 | 19.8; 16.1; 26.0 | 24.2; 23.4; 23.4 |
| Also if it has blocked | 7.1; 6.2; 9.0 | 20.7; 15.8; 24.4 | 24.2; 23.3; 23.6 |
| Also if another has just been woken on the node's | 6.8; 6.2; 8.9 | 20.4; 16.0; 25.2 | 24.2; 23.4; 23.6 |
| Always | 6.9; 6.2; 8.7 | 19.2; 15.7; 24.7 | 24.2; 23.1; 23.5 |

The guess was wrong. The last row's p99 is 2 to 5% lower, but single phases ranged from 10 to 65 ms, and it would slow programs that make many system calls.
The whole runs had a p99 of 39, 19 and 30 ms.

**Not tried.** Giving each of the lab's machines its own cores would show how much of the tail real machines have. Servers inside the node would save two hops of each write, [at a price](server-host.md).
