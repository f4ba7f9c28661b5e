# A core for the loop on a full host

## The problem

On hosts that were 15% idle, the lab's median call took 59 ms and its p99 2 s. [The nodes' own figures](share-of-a-turn.md) were 38 and 97 ms. The rest is the two waits of each call for its process's job.
A node's loop needed about a third of a core, and on the fullest hosts it waited for one the rest of the time, though it ran at nice -15. Its jobs then waited for 100 to 700 ms.

We infer the cause from how Linux schedules. A nice value sets a share among threads that stay runnable, but each thread that has just woken is owed a turn. A loop wakes thousands each second, and the kernel's tick was 4 ms.

[An earlier trial](priorities-on-full-hosts.md) found that the real-time class gained nothing. **It went by the nodes' own histograms, which leave that queue out.**

## Options

Commit c184c6a2 changes the variant every 2 s, and has the lab's checker give each phase's latencies. One run had 30 nodes and 4,800 processes on 15 virtual hosts, which were 15% idle and lost 7% of their time. The checker passed it.
Each cell is the median of seven to nine phases. Latencies are the lab's, from when a call was due.

| Variant | p50, ms | p90, ms | A job's mean wait, ms | Idle, % |
|---|--:|--:|--:|--:|
| Nice -15 | 62 | 186 | 8.5 | 16.0 |
| Slices of 3 ms, not 0.1 | 53 | 209 | 8.6 | 17.4 |
| The session at nice -5 | 62 | 207 | 8.7 | 15.4 |
| Programs in `SCHED_IDLE` | 50 | 316 | 3.4 | 14.6 |
| Three times the jobs' share of a turn | 66 | 301 | 11.5 | 16.2 |
| Naps of 1 ms, with two small savings in the log | 58 | 345 | 11.0 | 16.1 |
| The node's loop in `SCHED_FIFO` | 51 | 185 | 4.3 | 14.6 |
| **The server host's too (chosen)** | 45 | 234 | 2.3 | 16.6 |
| Those, with naps and the two savings (**the node's naps were taken**) | 41 | 95 | 2.3 | 18.3 |
| Those two, with slots of 8 ms | 51 | 326 | 5.1 | 13.5 |
| And every follower asked | 48 | 803 | 9.9 | 12.9 |
| Those two, with programs not in `SCHED_BATCH` | 48 | 176 | 3.5 | 14.6 |

The typical node's jobs waited 0.2 ms in that class, and about 3 ms out of it.
**The run says nothing about p99.** That was 0.1 to 6 s, and followed whichever host was losing 20 to 70% of its time, whose backlog outlasted the phases. In that commit a loop also stayed out of the class after the watchdog had demoted it.

Four nodes on four full cores of one machine gave a p50 of 8.3 ms without the class and 5.2 with it.

## What keeps it safe

A thread in that class keeps everything else from its core, and the kernel's threads that carry packets and writes cannot move. The trial had no guard. The product has these, whose cost was not measured by itself.

| Danger | Guard |
|---|---|
| A loop that never sleeps | It has 60% of the time at most, and 10 ms at a stretch. For the rest it has its nice value |
| A job that computes for long, on a machine with no other free core | The watchdog is one level higher, and demotes it. A loop without a watchdog never enters the class |
| Several loops that share a core | It is not used where they could [fill all the cores](bugs/real-time-loops-filled-a-core.md) |
| The class escapes a cgroup's CPU quota | It is not used under one. That is checked every 2 s |
| Some kernels refuse to move such a thread into a cgroup | A loop enters only once it has lost a tenth of 100 ms, and leaves when it is quiet. So this can happen only to a busy node |

With the guards and the naps, one later run of that size (302fc732, on other hosts that were also 15% idle) had a p50 of 43 ms and a p99 of 278 before its fault. It had other changes too.

## Naps

A loop that waits for no core also gathers no events. It took 3,070 turns a second where it had taken 1,170, and the node 6% more CPU. With 1 ms between the starts of turns it took 1,320, and 2% less than at first.
On the one machine, whose commits took 0.6 ms, [naps](napping.md) more than doubled the median. So a node naps only while it is in the class and its log has the longest slots.
A nap ends when the program that was last answered rings again, so one that makes system calls in a row does not wait a millisecond for each.

## Overload

On a host that has too much to do, the queue now forms at the cores and not at the loop. Each worker at nice 0 then gets only as much as each of a hundred programs.
Four nodes with 440 processes ran on two cores, which is more than those can carry. Every run broke P3 soon after the start, but for one of the two without the class.

| Build, one run each | Breaks of P3 | The longest compression that was logged, s | p50; p99, s |
|---|--:|--:|--:|
| Without the class, twice | 0; 142 | 7; 7 | 2.3 and 1.0; 4.4 and 2.7 |
| With it | 11 | 27 | 1.9; 3.6 |
| And a packer that is 0.5 s late goes ahead of the programs (kept) | 13 | 7 | 1.9; 3.6 |

The copying of a large checkpoint still has the programs' priority, and took up to 5 s there. Only shedding mends such a host.
