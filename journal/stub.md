# How a program is trapped

**Problem.** Every system call crosses from the program to the node and back, and the budget for a
whole server call is 150 µs of CPU. A node also starts hundreds of processes at once, from threads.

## The shape

- **The signal stack is shared with the node.** Linux has already put the XSAVE area there, so the
  common path copies 160 bytes of registers and no vector state.
- **The map lives in the node, and host calls are queued.** Asking the host would make `mmap`'s
  answer depend on the machine, and cost a second round trip.
- **A pipe with `F_SETSIG` kills stubs when the node dies.** `PR_SET_PDEATHSIG` fires when the
  spawning *thread* ends, and restores run on workers.
- **The node answers `cpuid`.** It costs a round trip each at start-up only, and keeps the table and
  all decoding out of the stub.
- **One descriptor in the node for each stub**, so that 10,000 fit under a limit of 20,000.

## What a trip cost

The first channel was a `SOCK_SEQPACKET` pair (up to `e921d40`). A trip took about 110 µs, and the lab's
planner makes 3.5 for each call. A profile of its load put about 280 µs a call on this path: 65 for
flipping the two instruction traps, 70 for waking other CPUs, and 40 for `process_vm_readv` and `writev`.

All figures here are from a 32-core AMD EPYC virtual machine with Linux 7.3, which other work kept at a
load of 30 to 100. Later ones ran at a high priority on four cores. Take small differences as noise.

A throw-away driver woke 40 idle processes in turn ("cold"), or one over and over ("hot"). It gives the
CPU time of both sides for one trip, in µs, less 15 µs for the sleep between cold ones:

| Way to wake | Cold | Cold, both traps on | Hot | Hot, both traps on |
|---|--:|--:|--:|--:|
| a socket, and `epoll` | 47 | 59 | 33 | 45 |
| the same, with the stub's affinity set to the node's CPU | 31 | 64 | | |
| the same, the node pinned too and waiting in `ppoll` | 37 | 70 | 10 | 39 |
| a seccomp listener with `SYNC_WAKE_UP`, and `epoll` | 20 | 44 | | |
| the same, the node waiting in `ppoll` with a timeout | 26 | 58 | 5 | 30 |

So there were two costs, each hiding the other. They are taken in turn here and in
[instruction-traps.md](instruction-traps.md).

## Waking

The listener won. Affinity needs a timer to set a busy program free again, and was no cheaper. Spinning
was not built: it helps only calls that follow each other at once, and a planner's do not.

Its price: Linux reports a stub's death on it only from 6.11, where 6.7 did before, and a sandbox that has
a listener of its own refuses a second. It passes no files, so the stub holds both ends of a socket, and
the node borrows one with `pidfd_getfd` when it has a file to send.

Then came the question of what the node does after the wake. One binary had a switch for each answer:

| The node… | Lab load, µs a call | Peak calls a second | One chatty program, µs a call | 100 programs on two cores, s |
|---|--:|--:|--:|--:|
| wakes the stub on any CPU | 660, 613 | 18,700, 17,500 | | 0.55 |
| wakes it on its own CPU, and waits up to 100 µs (`6a5a402`) | 605, 624; 626, 663, 675 | 17,600, 16,600; 18,700, 18,600 | 22, 23 | 0.44, 0.38 |
| the same, but not after a call that blocked | 564, 563 | 19,500, 19,400 | 22, 23 | 0.45 |
| **wakes it on its own CPU, and carries on** | 531, 579; 577, 536, 594 | 20,400, 20,900; 25,500, 22,800 | 9.4, 9.6 | 0.54, 0.52 |

The lab column is the CPU of the nodes' loops and the programs, less their bursts, in 3 s phases of two
runs. A semicolon separates runs. The peak is 64 callers on one node. The last column is 300 short steps
each, as in a replay; the socket took 0.75 to 0.83 s.

**The wrong guess** was that the node had to wait. Upstream Linux seemed to keep the way back on one CPU
only for a thread in `poll`, not in `epoll`, and the driver showed a timeout as free. In the node it cost
13 µs a trip, probably for reprogramming the timer, and it stopped a busy node from batching. A profiler
hid that: under `perf` the same trip took 7.5 µs of CPU.

Carrying on has a price. A woken program waits until the node sleeps, which on that crowded machine was
0.2 to 0.4 ms a run, against 0.1. `SCHED_BATCH` is what makes it wait: without it the program could push
the node aside for a whole burst.

With 360 processes on four cores about 55% busy, the lab could not tell this policy's tail from the plain one's.
Its p99 was 26 and 15 ms, against 16 and 27 ms for any CPU and the ordinary class.

On real four-core hosts, programs in `SCHED_IDLE` cut the median call from 7.4 to 4.5 ms, and left p99 as it was.
That was not taken. The node's loop waits for a stub's changes to the memory map, so a stub that other work had
starved would stall every process. The same trial showed that a session for each stub made it a scheduler group of its
own, as heavy as the whole node. Each now has only a process group.

A program that mostly computes is [left where it is](compute-speed.md).

## Copies

Each piece of an argument or result was a `process_vm` call of 3 to 4 µs, about ten for a call. Now the stub
copies the usual pieces into the mailbox, and stores the results when it resumes. It catches its own faults,
so a bad pointer still gives `EFAULT`. `process_vm` no longer shows among the profile's first ninety symbols.

## Not built: starting calls inside the stub

The stub could answer `perdure_start` from credit, which saves one trip in three. At 110 µs a trip that was
the plan. But a call cannot wait for the program's next stop, so each run would need a timer, and a timer costs
about as much as the 9 µs trip that is left. Output can wait, and [is taken that way](clock-reads.md).
It was [built later](dozing.md), with a cheaper timer.

## Other figures

Starting an empty address space took 270 to 390 µs with the socket. A thousand idle ones raised
`/proc/meminfo`'s page tables, stacks, slab, per-CPU and shared memory by about 85 to 105 KiB each.
