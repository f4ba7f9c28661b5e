# Making the lab say where the time went, and keep what went wrong

## The problem

The lab gave only when the last process was back. Finding out why took `perf` on every host, a patched checker and several scripts.
And a full-size record is 11 GB, so [two failed runs](bugs/unexplained-reports-of-0.3.0.md) were never traced.

## Choices

**The hosts' time comes from `/proc`.** `perf` can sort the kernel's time into network and disk, but it must be carried to each host and decoded there. The lab reads each process's CPU clock and `/proc/stat` instead.
That gives the kernel's work only as interrupts, kernel threads and system time. What a node's own `send` costs counts as the node's.

**Leaders and servers come from the nodes' logs.** No program can see them. They are the runtime's claims, so they only explain. `tests/e2e/test_lab_apart.py` fails if either line changes its words.

**A case is written as text by the checker.** The other way was to keep a slice of the record that could be checked again. But a process's calls tie it to twenty servers, and those to every other process.

**A lease's holder is timely if it started a renewal within the term,** counted from the start of its last renewal that succeeded. That is all that a program can know.
A planner has four calls out on a handle at most, so a slow server can keep a renewal from starting. Those holders are counted apart, as held up.

## What the lab costs

These are the lab's own threads, from `schedstat` over 15 s of `steady`, with 266 processes on four shared cores. That is one host's share at full size. Each was measured once.

| % of one core | As it was first built | Tried | Now |
|---|--:|--:|--:|
| Sampling the host | 1.4, every 100 ms | 0.8, every 200 ms | 0.8 |
| Recording the steps | 2.1, every 2 ms | 1.3, every 20 ms | 2.1 |

The longer nap would save 0.2% of a host, and was dropped. It blurs the end of a life by as much, which widens what P12 allows. And a replay could fill its socket meanwhile, which would lose the node's marks.
On 15 separate hosts, before the sampling was added, the whole lab took 0.81 cores of 60.

A `rack-gone` at full size held its hosts for about 225 s: 44 to start, 32 to warm up and measure, 40 for the scenario's steps, 66 to watch, 17 to bring the rack back and drain, and about 25 to cut the power again and read the journals.
The watch could end 30 s sooner in a run whose calls never become quick. It does not, since that would shorten the load under which the promises are checked. The judge now says when it needs the hosts no longer, which is before it checks the record.
