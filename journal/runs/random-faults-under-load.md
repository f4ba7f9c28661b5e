# Random faults on an overloaded host

`random` at `small` (7555da7f, seed 18650, 1,200 s, 32 cores at load averages of 150 to 530) broke P10 53,404 times, P3 889 times and P13 once, with 962 false timeouts.
**Nearly all the false timeouts point to 0442a41a. Nothing ties the late calls to a change since 3a73840a,** but that build was not run under this load. No cause below was reproduced.
Times are the lab's, in seconds. The groups come from a rough copy of the checker's rules, which found 53,490 late calls and 965 false timeouts.

## False timeouts
- **927 at 799 to 807: the product, new in 0442a41a.** Node-6 was cut off at 795.3 and lost its peers at 795.8. After 3 s without a majority, `Prospects` says that a shard's servers are down, even if the speaker is the one cut off, and `is_said_down` believes any one speaker.
  The timeouts began at 799.0, the moment that node-6 came back. All but two were to its shards 86 and 89, whose servers were silent in a hand-over. Their outage of 10 s at 776 had timed out no such call. Signals are not logged, so this is inferred from the code and the times.
  Proposed fix: a member that hears no other node says nothing, and a "down" that waited in a dead link is dropped.
- Of the rest, 23 were dequeues on node-3 while its logs stood still (1071), and 7 came about 2 s after a stopped server's start. Eight were not traced.

## Late calls (P10)
| Issued | Calls | Where, and which fault | Whose | Evidence |
|---|--:|---|---|---|
| 118 to 344 | 303 | Nodes 5 and 7, around restarts and power cuts | Load (a guess) | They had up to 163 processes, where an even share is 100 |
| 367 to 497 | 2,820 | 60% to storage-0: damaged blobs, slow disks, two racks off | The faults, and load | Storage-0 served nothing at 410 to 430, with every disk slow, or at 441 to 461. A slowdown moves no deadline |
| 534 to 615 | 10,444 | 96% from node-6: a rack paused, then a partial cut | Product (a guess) | Journal writes of 100 processes stood from as early as 543 until 602 to 615. Guess: its shards needed node-7, which lagged, or node-8, which was mending blobs |
| 630 to 883 | 23,395 | Half to storage-0 and storage-1: bad links, cuts | Load, with uneven placement | Storage-0's mean wait was 12 to 42 s. With 200 processes, a node's median journal write took 3 to 4.5 s, but under 0.1 s at 1200 to 1260 |
| 937 to 1045 | 10,030 | 70% from node-6: a restart of the site, then wipes | Product (old), under load | Node-6 ran 363 processes, and its median journal write took up to 15 s. Nodes with 25 took 0.1 s. Balancing waits for 20 s of calm, and moved nothing |
| 1062 to 1090 | 3,908 | All from node-3: a third rack wiped in 160 s | The faults, and a slow refill (a guess) | Its logs stood from the power cut at 1067 until 1114 to 1120, while nodes 2 and 4 were still refilling |
| 1325 to 1362 | 2,590 | Nodes 5 and 0: `slow_cpu` on those two | The fault, and load | They ran 213 and 173 processes, and had a backlog before it |

- **The stricter checker is not the cause.** Its narrower excuse (825dc14b) could add at most 1,388 calls, and the count is reached without them.
- **The rule for hung disks (495a010a) never fired without a disk fault.** It gave up 43 shards, at 389, 486 and 1471. Its changes to fetching leave no mark in the logs, so they are not cleared.
- Nor was the load recorded over time. We take the quick spell after 1200 for a fall in it. Before 0.3.0, a load of 400 gave [86,200 late calls](random-faults-0.3.0.md).

## P3 and P13
- **P3 is load.** About 800 of the 889 came at 101 to 108, before the first fault and just after the fleet's start. Checkpoints were up to 26 s old.
- **P13 is the product's clock under load, in code older than 3a73840a.** Ledger-4 granted a lease of 12 s at 91.29, and told plan-343 at 103.85 that it was held: 12.56 s later, but 11.80 s by its running time.
  Its audit rows lose 0.77 s at 102.2, with no restart and no fault. So `FreezeWatch` took a stall for a freeze. Guess: its thread slept in the kernel, which it counts as a stop. The lease was long, and never had two holders.

## Also found
- **A damaged blob can keep a process down for two minutes.** After `corrupt_blobs`, node-8 failed over 5,000 restores. Plan-468 failed 99 times on two blobs, from 488 to 607. [The likely cause](../bugs/damaged-blobs-were-mended-slowly.md) is fixed.
- A process that moves between machines whose clocks differ by 600 s seems to report its checkpoint as that much older (1535 to 1562).

## With enough CPU
The same seed passed on d1cebd23, which has none of the fixes below. The host's load was 28 to 264, and the lab's session had priority over its other work.
Of 7.6 million calls none was late or timed out falsely, through 9,508 failovers and 1,305 restarts of servers. So the late calls and checkpoints above took the overload.
There were 1,680 `ENOLCK`s, in four spells: two under `slow_cpu`, one with two racks off for 19 s, and one under `stall_disk`.

Three causes have since been reproduced and fixed: [the cut-off member's word](../bugs/cut-off-member-timed-calls-out.md), [the long lease](../bugs/starved-ledger-lengthens-leases.md#a-wait-for-a-lock),
and [nodes that slow disks silenced](../bugs/slow-disks-silenced-nodes.md). Their shares in the first run are not known, and it has not been repeated under its load.
