# Keeping a slow process off the node's loop

**Problem.** Every system call of every process ran on the node's one loop. A fork of 3 GiB stopped a neighbour for 7.9 s,
and heartbeats had to be sent from inside long work ([long turns](long-turns.md)). The emulated kernel has some 200 system calls,
and a program chooses the cost of many, so a list of slow places would never have been complete.

## Options

| Option | Verdict |
|---|---|
| Each step on a worker | Two hand-offs of 20 to 40 µs for each step, and one more for each request to `Outside`, since a call's record is the loop's. Not built. |
| A step on its own stack, which moves to a worker at a slow point | Safe only where someone has marked one. Compilers also keep the address of `errno` across the move. Not built. |
| A loop for each core | It multiplies logs and links, and a slow step still stops its own loop's neighbours. Not built. |
| The step stays where it is, and **the loop moves**, as in Go's scheduler | Chosen. Nothing need be marked. The usual path costs an atomic exchange for each request to `Outside`. |

So slow jobs use every core, and quick ones share one. Running quick jobs side by side under the same lock was not built or measured.

## What it showed

`noisy-neighbours`, on seven shared cores with disks in memory, one run each. The figures are the quiet processes' longest system calls.

| | Longest, ms | Median of the longest | Checked calls' p99 |
|---|--:|--:|--:|
| Five nodes and 665 planners, which with the noise fill the cores: at first | 702 | 130 | 554 |
| The same, after the three fixes below | 139 | 35 | 87 |
| Four nodes and 40 planners | 52 | 19 | 42 |

The wrong guess was that the kernel was all. A backtrace at each long turn found these:

- **The allocator.** Whoever frees a block may be made to return a neighbour's 256 MiB to the host, which took up to 90 ms.
  A thread of jemalloc's own now does that.
- **Waking under a mutex.** The woken loop pre-empted its waker, and then waited up to 49 ms for that to get a CPU again.
- **A journal's tail** was copied each time that it doubled.

Two more guesses were wrong. The log's io_uring was set up for a single thread, so commits stopped at the first takeover. And the
watchdog's alarm was first 3 ms past the deadline and was never cancelled, which woke it once for every three calls.

What is left is mostly waiting for a CPU. When a slow job wants the lock back, the loop stands still until that job's thread runs.

## Idle processes

Four ticks a second visited every process, and every one was copied to the end of the log each 12 s. Now a shard visits only those
that are awake. A Tick still lists each sleeper. One clock for the whole shard would avoid that, but the log would then have to
record the end of every life, or a sleep would be shortened by time in which the process was down.
