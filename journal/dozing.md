# Fewer trips to the node

**Problem.** Under the reference load a program slept 3.5 times for each call, and each time it had come by a signal and
rung for the node. The node's timer woke it, it started a call, it waited for the reply, and it waited for its next
deadline. Two more signals carried the lab's trace. A skeleton whose programs timed their own sleeps had a quarter of
the p99 on crowded cores.

## The ways in

| Option | Verdict |
|---|---|
| A ring of requests and replies in the program's own memory, as io_uring has | Not built. When the node took each request, and when the program saw each reply, would both have to be logged and found again in a replay. |
| One system call that starts and collects | Not built. Only programs rewritten for it would gain. |
| **The library calls into the stub through the vDSO** | Chosen. It saves the registers itself, and returns with `iretq`, since any thread may come back. The vDSO's bytes did not change, so the same library runs on release 0.1.0. |

## Starts

[stub.md](stub.md) turned down starts inside the stub because each run would need a timer. That guess was wrong in one
respect: Linux checks a timer on CPU time only at its ticks, so it programs no hardware. Setting it costs under 1 µs a call.

| Option | Verdict |
|---|---|
| Queue the request, wake the node with an eventfd, and carry on, as the skeleton does | Not built. It needs a second descriptor for each process, and steps taken while the program runs. A flag that says "the node is awake" would be shared by all programs, so one could silence the others. |
| **Keep the request until the next stop** | Chosen. The wait that follows rings once for both. |

The log has nothing new. A kept start is served as the step that it would have been, and in a replay it simply traps. The
price is one rule: a start that succeeds is no point for a signal or a change of thread.

At first a start that was kept for over 0.5 ms by the clock sent the next 16 to the node. That counted waits for a CPU, so
it added trips when the machine was busiest. It now counts CPU time.

## Waits

A doze that times out is a clock reading, which the stub could already note and replay. One that the node cuts short is an
ordinary trap. So the kernel's handlers still decide everything but "nothing happened".

Polls were the hard part. To say which descriptors are idle, the kernel would have to poll them at each resume, and polling
a socket can start a call. So the stub only repeats a poll that the kernel has just found idle.

## Results

Five machines of 133 planners on seven cores, with disks in memory, on a host busy with other work. The times are from one
profile of each, and drift by 20% between runs. The counts are steady.

| For each call | Before | After |
|---|--:|--:|
| The program's sleeps | 3.5 | 2.7 |
| Its stops for the node | about 3.5 | 1.4 |
| Of those, the ones that ring | all | 1.2 |
| Its signals | about 5.5 | under 0.1 |
| µs: signals | 36 | 2 |
| µs: the doorbell and the filter | 49 | 23 |
| µs: futex waits and scheduling | 13 | 37 |
| µs: the stub's own code | 21 | 22 |
| µs: sending the trace | 22 | 21 |
| µs: the program in all, less its bursts | 223 | 194 |
| µs in the node: the emulated kernel, and its system calls for the stub | 91 | 65 |

The stops before, and the signals, are reckoned from the sleeps and the planner's code. Of 8,000 stops after, 5,330 were a
collect with a kept start, 960 a doze that was cut short, 660 another collect, 520 a journal write, 260 `getrandom`, 150
`close`, and 60 a start that trapped.

**The program's cost fell far less than its trips.** We expected half. But a trip that follows another on one CPU has warm
caches, and was nearly free. What is dear is the first touch after a sleep, and a program still wakes twice for each
call: once for its deadline and once for the reply.

## Where to wake

With one wake-up fewer on the node's CPU, we asked again whether the doorbell should [pull the other side there](stub.md).
The switch was three lines, and was not committed. The storage servers' CPU shows how the host drifted.

| The answer wakes the program on | Program, µs with bursts | Pre-empted | Node, µs | Storage, µs | p99, ms |
|---|--:|--:|--:|--:|--:|
| **the node's CPU** | 622, 597 | 0.95, 1.10 | 529, 453 | 179, 148 | 35, 20 |
| any CPU | 585, 596 | 0.79, 0.89 | 465, 466 | 149, 153 | 21, 17 |
| any CPU if the call blocked for over 0.2 ms | 571, 556 | 0.83, 0.71 | 429, 421 | 137, 133 | 14, 12 |

Over the servers' figure the node's is the same in all three, and p99 follows the drift: a third run of the first row, whose
CPU was not recorded, had 10 ms. So the rule stayed.

## Memory

The same load adds about 550 KiB for each process. This work did not lower that.

| KiB | What |
|--:|---|
| 110 | the planner's own allocations, data and stack, which the lab counts as added |
| 48 | page tables, of which 12 are for the stub |
| 24 | the mailbox |
| 22 | its share of the executable |
| 70 | log entries, which all four replicas keep in memory until a checkpoint trims them |
| 165 | the node's other live data. Nothing in it is over 13 |
| 75 | the allocator's slack, caches and records. Returning free pages after 0.5 s in place of 3 changed nothing |
