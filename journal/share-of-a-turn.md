# The jobs' share of a turn, and pauses for the log

## The problem

At full size, the fullest nodes had turns of 20 to 45 ms, of which processes' jobs got 1 ms. They ran 300 jobs a second where 2,000 were wanted.
A commit also passed through a loop about eight times, and each pass waited for a turn to end. Once a turn was 0.5 ms old, even what one task handed to the next waited for the following turn.

## What was built

- **A share.** Jobs and the sending of blobs are the *background* of a turn. It follows the turn's sends, and gets as much time as the rest took, up to 25 ms.
- **Pauses.** Every 0.4 ms of a long turn, the loop looks at the log's links, the link to the server host, the log's timer and finished writes. It runs what those set off, and sends. Ordinary timers still come after all sockets, so no peer is judged silent unread.
- **Totals** of how long jobs waited and how long turns were, from which the coordinator measures load.
- Links pass two large buffers round, where each chunk of a blob allocated and regrew its own at both ends. Its gain was not measured. All of `memmove` was 0.8% of a host.

## Method

Commit 21e8a7f1 has every part change its variant each 1.5 s, by the wall clock and in shuffled order. One run had 30 nodes and 4,800 processes on 15 virtual hosts of four cores, which were 15% idle and lost 5% of their time. Each variant had about ten phases.
The times are the nodes' own, from taking a call until its answer, so they leave out a program's wait for its node. That run broke P3 154 times, which was not traced. Its build still had [a bug that does so on starved nodes](bugs/a-starved-node-took-every-process-for-slow.md).

The first two columns are the median phase. The other two are from a fit over all phases that allows for stolen time and for the trend. Their errors are about 3% and 0.4 points.

| Variant | p50, ms | p99, ms | A write, against the first row | Idle, points |
|---|--:|--:|--:|--:|
| **The share and pauses (chosen)** | 38 | 97 | | |
| Neither: about 1 ms of jobs in a turn, after its sends | 43 | 106 | +10% | +0.2 |
| The share alone | 46 | 146 | +41% | +0.2 |
| A pause every 1.5 ms | 38 | 103 | +6% | +0.5 |
| Slots of 4 ms, where nodes chose 16 | 38 | 97 | -14% | -2.0 |
| Slots of 8 ms | 42 | 120 | -7% | -1.3 |
| Slots of 12 ms | 37 | 95 | -4% | -0.3 |
| No sync waits for the slot's other rounds | 36 | 91 | -3% | -0.6 |
| Every follower is asked | 37 | 93 | -10% | -0.6 |
| The others are asked only once a commit is late | 37 | 90 | -2% | +0.4 |
| The loop always submits the log's write itself | 36 | 94 | -2% | +0.5 |
| A nap of 1 ms between turns | 36 | 85 | -2% | +0.5 |
| Programs wake on any core | 39 | 96 | -2% | +0.2 |

**So the share alone costs followers much, and the pauses win that back and more.** Four overloaded nodes on two cores showed the same. Their commits took 27 ms with neither, 45 with the share alone, and 21 with both.

Shorter slots, and asking every follower, make the typical node's writes quicker, but not the median call of the site. They take CPU from the fullest hosts, whose jobs then waited about 30% longer with the shorter slots. None of the last nine rows was taken from this run.

**Wrong guess: that the share would mend the tail.** The mean wait of a job was no shorter with it. The lab's p99 in that run was 2 s, against the nodes' own 97 ms, and the difference was the queue of jobs.
Such a loop is short of a core, and no order or share within it helps: three times the share changed nothing in a second run. [The real-time class](real-time-loops.md) does.

## The three queues of jobs

They stay. A job that is hurried belongs to a checkpoint or a late replay, and an overloaded node's other jobs wait for hundreds of milliseconds.
The slow strands' queue keeps programs that make long system calls from their neighbours. It now gets a slice of the same length as the quick ones', since it had starved them. One queue for all was not tried.
With all of these changes, one run of `noisy-neighbours` with four nodes and 40 planners on four cores had a longest stall of 67 ms, and 18 at the median. [Earlier](strands.md), on seven cores, those were 52 and 19.

## Where the rest of the CPU is

In profiles of real hosts, the loops of nodes and server hosts take a fifth of the machine. Their system calls are a quarter of that, and no function of ours has 0.15% of the host.
A calm node with 500 calls a second made about 12,500 system calls. All but `send`, `recv`, `io_submit` and the sleeps took under 20 ms of each second together, so none was removed.
