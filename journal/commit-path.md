# The path of a commit

## Problem

Under the reference load on five nodes, the store's own functions took 62 µs of each call in a node's loop, without the
protobuf and allocation that they caused. No function had more than 3 µs. A record was copied into a message object for each
of three links and for the disk, and each was then serialised. Every acknowledgement compared four crash vectors. Every 50 ms all 32
replicas took a full step, which is about one for each call. And a record waited for company for up to 10 ms on crowded cores.

[What a commit costs](log-commit-cost.md) has the earlier work. All real figures here are from a machine whose load average was over
100 on 32 cores, so user time and counts mean something, and tails next to nothing.

## The path

| | Before | After (d8aa281) |
|---|---|---|
| An entry | a string and a vector, packed by column into each message | the bytes of its protobuf field, copied as they are into packets and batches |
| Slices, advances, batches | generated classes | written and read in place. Rare messages are still generated |
| The quorum | worked out at each answer | kept until a report changes it |
| A steady replica | a tick and a full step every 50 ms | nothing, but a visit at heartbeats while it has something to pass on |
| The ring | three system calls for a sync, tied to one thread | one, and an interrupted wait |
| User time for a record, `commit_bench DIR 5 500 2000 3`, three runs | 81, 92, 95 µs | 35, 39, 41 µs |
| System time, the same | 77, 96, 100 µs | 67, 87, 105 µs |
| The store's functions in the loop, blobs included, one profile each | 62 µs a call | 43 µs |

The second profile had more rounds, since the loop had become quicker and so waited less. We had guessed that the whole cost of a commit
would halve. It is the user time that did. What is left is the kernel's, and follows the number of rounds: four packets,
three syncs and about eight wake-ups each.

An entry is still one allocation on each replica. Blocks shared by entries would save about 2 µs a call, but a block lives as long as
its last entry, and a summary of positions that is never forgotten lands in nearly each. By arithmetic that doubles the log's memory, so we did
not build it.

## When a round leaves

The rivals are in 2f4f674, behind `PERDURE_RIVAL`. In the simulator (`Traffic.RecordsShare*`), each of 20 nodes commits 500 records a second,
a round trip takes 1 to 2 ms, and a sync 0.5 to 1.

| For each record | Packets | Syncs | p50, p99, ms | Real system time, three runs, µs |
|---|--:|--:|--:|--:|
| No wait | 3.97 | 2.09 | 2.7, 3.5 | 110, 112, 115 |
| One round in flight, and no timer | 2.77 | 1.60 | 3.6, 5.7 | 99, 130, 132 |
| A wait of 1 ms | 2.91 | 1.60 | 3.5, 4.3 | 78, 113, 117 |
| 2 ms | 2.25 | 1.22 | 4.2, 5.2 | 67, 87, 105 |
| **3 ms (chosen)** | 1.87 | 1.01 | 5.0, 6.2 | |
| 4 ms | 1.57 | 0.85 | 5.4, 7.1 | 63, 66, 75 |
| 2 ms, or after half of it with a sync that is made for others | 2.36 | 1.24 | 4.0, 5.2 | 73, 84, 88 |
| The same with 4 ms | 1.72 | 0.87 | 5.0, 7.1 | 65, 69, 79 |
| 4 ms, or with any such sync | 2.58 | 1.17 | 3.6, 6.8 | 80, 81, 87 |
| All nodes at once, every 2 ms; every 4 ms | 2.78; 1.95 | 1.61; 1.16 | 3.7, 5.1; 4.7, 7.1 | |

In the lab, on five nodes and seven cores, one run each:

| | Packets a call | Sleeps of the loop | p50, p99, ms |
|---|--:|--:|--:|
| 2 ms, growing to 10 with the time that commits take (before) | 6.3 | 2.46 | 5.8, 25.7 |
| 4 ms, or after half of it with a sync | 6.5 | 2.44 | 5.6, 24.8 |
| 2 ms, or after half of it with a sync | 6.9 | 3.05 | 3.6, 21.5 |
| One round in flight | 7.5 | 3.16 | 3.4, 21.2 |

- **One round in flight** needs no constant, which we liked. But it batches only as far as commits are slow. In the simulator it has the packets of a
  1 ms wait with a worse tail, and on a quick disk it hardly batches.
- **Riding on another's sync, and a common grid,** were meant to turn three syncs into one. Each lands on the plain timer's curve, or above it.
- **The wait no longer grows.** At 665 records a second, 10 ms in place of 3 saves 135 rounds a second. At 100 to 150 µs of the loops' time for
  each, that is 2% of a core at most, for 7 ms more in every slow call.
- With one round in flight, and so next to no wait, p99 was still 21 ms, so most of that tail is not the log's.
- **Acknowledgements do not wait for the next round.** By arithmetic that halves the packets for 1.5 waits of latency on average, where a
  wait twice as long halves them for one. The commit mark has always ridden on the next slice.

## One sync in flight, or two

With two, frames are padded to whole blocks, as two writes may not share one. With no wait, on the real disk, six runs each in turn:

| | System time, µs | p50, ms |
|---|--:|--:|
| One (chosen) | 86 to 138 | 1.2, 1.3, 2.0, 2.3, 2.3, 3.4 |
| Two | 89 to 127 | 1.1, 1.3, 1.8, 2.2, 2.4, 2.6 |

No difference stands out of the noise. Two would write more bytes. And a sound frame after a torn one would no longer prove damage, so recovery
would be less strict. On a disk whose syncs take several milliseconds two might win; we had none.

## A follower that lacks a blob

It takes no entry from that one on. We wanted it to go on, and acknowledge later entries once the others had committed that one. That is safe
for the commit, but three other rules rest on a log's having its blobs:

- A proof, and the step of a change of members, say that another disk may now be lost.
- After a restart a node believes in the blobs that its logs name.
- Any one replica can go on alone after `accept-loss`, as it drops old records only once it has what replaces them.

Each would need a second mark, in reports, on disk and in the model. The gain is small: a put waits for every member but one that has all but stopped,
and a late partner is replaced by the fourth member within 10 ms. So the log waits for a blob only while one member is that slow and another is lost.
It was not built.

## A new owner's read

It copied the whole log and parsed it twice, in one turn, after the tail was committed. A worker would have needed a state between elected and owned in
each part of the node. The store already has one, so it now feeds the Owner 64 KiB a turn from the election on, which also overlaps the tail's commit.
