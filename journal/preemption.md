# Pre-emption that a replay can repeat

**Problem.** A pre-emption [broke the log](process-log.md#pre-emption), so the next output waited for a checkpoint. A planner with a heartbeat
thread is pre-empted all the time, and each of its appends took up to 2 s beside a changing heap of 200 MiB.

## Finding a point again

The figures in this table are from a throw-away prototype with one thread.

| Option | Verdict |
|---|---|
| Hardware counters, as rr has | Every node that might replay would need them, and many virtual machines have none |
| Switch only at system calls and clock readings | Annealing in C++ and a loop in Python make neither |
| Stop where the registers and memory match | Python's registers matched 1.3 million earlier passes a run, so memory must be hashed. For `xz` that was estimated at 45% |
| Debug registers | Exact, at 6 µs a pass |
| **Count the passes through a patched instruction** | Chosen. It found 5,299 of 5,299 points again, at 0.9 to 2.8% |

## What changed from the prototype

| It had | Now | Why |
|---|---|---|
| Probes hidden from checkpoints, and only one in a replay | They are in the image, and each change is logged | Hiding needs a mask in every reader of memory, even those that copy while the program runs. Now a replay runs the same bytes, and a resume needs no new checkpoint |
| 300 single steps to find places | It follows the branches from where the thread was seen | An inner loop of 40,000 turns never ends within 300 steps, so the cheap place outside it is never seen |
| One instruction of five bytes | Several, as for `rdtsc` | A xorshift loop has no instruction that long |
| Protection keys, to guard generated code | Only HotSpot's is probed | The development machine has no keys. Write protection would not stop V8 from copying a jump to where it is wrong |
| Slices of 20 ms | 0.5 ms for a thread that has just woken | An answer would wait half a slice at least. Python needs two slices to take its lock back |

Turns go in order of ID, and start over after each wake. With short slices for those in between, the last of several busy threads would starve,
so a slice shrinks with the thread's lead. That was reasoned, not seen.

A thread that traps every 15 ms was never pre-empted, and kept its turn for 64 traps. So any trap can now end a turn, and bring probes with no checkpoint.

An interrupt within a trampoline first seemed easy to undo, by going back to the site and taking the pass off. That is wrong for a `rep stosb` that is half done. Such a thread stays in the trampoline.

## Measured

`tests/programs/heartbeat` with 200 MiB and one worker, for 12 s, on four nodes with disks in memory. The commits ran in turn, three times each, on eight
cores of a 32-core virtual machine whose others were busy. These are the medians of an append and `fsync`, in ms.

| | `fd159184` | `5dcd05e7` | Checkpoints |
|---|--:|--:|--:|
| C++ | 187, 214, 201 | 1.4, 1.3, 1.3 | 43 to 48; 3 or 4 |
| Python | 677, 679, 751 | 8.0, 7.9, 8.0 | 14 or 15; 3 or 4 |
| Java | 582, 667, 668 | 1.4, 1.3, 1.4 | 15 to 17; 3 or 4 |
| Go | 209, 220, 208 | 0.6, 0.6, 0.7 | 40 to 44; 4 |

Five of Python's milliseconds are its own wait for the interpreter's lock. The worst append still takes up to 0.7 s, probably in a periodic checkpoint's pause.

- The workers did 1.2 to 1.8 times as much as before. With a heap of 4 MiB they reached 0.95 to 1.0 of their native count in C++, 0.86 to 0.89 in Go, 0.67 to 0.86 in Java and 0.59 to 0.82 in Python.
  A Java program with three workers and many phases reached about half, as it had before.
- In profiles of that program, of the Python loop, of numpy and of CP-SAT, the trampolines had 0.4 to 2% of the samples and the host's kernel 6 to 14%. What else Python and Java lose is not known.
- CP-SAT with one and four workers, numpy, Go, and Java under four collectors were killed 64 times in all. None diverged, and their median heartbeat was 2 to 11 ms late.
