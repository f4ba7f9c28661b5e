# `rdtsc` and other frequent calls without a trip to the node

## The problem

OR-Tools checks its time limit with `rdtsc`, and each one was a trip to the node. On a busy machine a routing search took 14.5 s against 3.3 s natively, and CP-SAT 58 s against 6.3 s.
`strace` showed only a few thousand system calls in each. Unless a table says otherwise, figures here are from a 32-core virtual machine at a load of 40 to 250, so only counts and large effects mean much.

## Reading the counter

| Option | Verdict |
|---|---|
| Answer it in the stub's signal handler | Built. It serves the places that are cold or cannot be patched |
| Patch every place that the survey finds, as a file is mapped | Not built. One wrong guess of the disassembler corrupts a program, and the survey gives up past 16 MiB of code |
| Patch only the host's copy, unseen by the image | Not built. A program that reads its own code would diverge, and every stop would have to be mapped back out of a trampoline |
| **Patch a place once it has trapped often, as a step of the kernel** | Chosen. A trap proves that it is an instruction. The patch is in the image, so checkpoints, forks and replays need nothing more |

The instruction has two bytes and a jump has five, so the next instructions move, and other code may jump to them. Leaving their bytes as the jump's offset would fix the trampoline's address, which may be taken.
So the offset has a privileged instruction wherever one of them began. A jump there faults, and the kernel redirects it. After 256 such faults it undoes the patch.

## What the log takes

Each reading used to be logged, and 512 filled the stub's buffer. Readings, output and kept starts now share one buffer. After 64 readings of one clock in a row, a new one is noted only when time has moved by 1/64 of that streak's age, or by 100 µs. Those between gain a nanosecond each, and are only counted.

The host's clock is still read every time. Skipping that for a predicted count would be far quicker, but a program that pauses after a burst would get a reading as old as its pause. [A timer now bounds that](clock-cache.md).

Old logs need no flag for the new calls. All of a step's notes come before its trap, so an `rdtsc` that an old release served as a step finds none left.

With fewer traps, a thread's turn of 64 would have lasted for seconds. So the stub stops at a reading after 10 ms if another thread waits, and that ends the turn. The log has the place, so it needs no checkpoint.

## Each change by itself

| Change | Measure | Before | After |
|---|---|--:|--:|
| Patches | one `rdtsc`, µs (0.012 natively) | 36 | 0.48 |
| Fewer notes, and a cheaper check of the pointer | one clock read, µs (0.028 natively) | 0.56 | 0.45 |
| IDs from the loan | `getpid`, µs | 37 | 2.8 |
| `ppoll` on the last answered listener | a write to `/tmp`, µs, four alternate runs | 34 to 54 | 29 to 32 |
| | a write to a pipe and a read | 80 to 96 | 59 to 61 |
| Room past a busy heap's end | sleeps of `glpsol`; of `cbc` on two models | 541; 1,997; 1,100 | 278; 1,030; 488 |
| `getrusage` on loan after 64 answers | sleeps of `cbc` | 1,030; 488 | 839; 525 |

I expected more of the last. It stays because it also bounds how stale the peak of memory can get, to 50 ms.

The costs elsewhere: a patched process keeps both instruction traps on, a busy heap holds up to 4 MiB of freed pages, and the node makes one more system call as it sleeps after a short run. None was measured on the reference load.

## What still slows OR-Tools

Samples outside the program's own code were 3% for routing, 6% for CP-SAT with one worker, and 10 to 20% with four under `--parallel`. Nearly all were the host's `clock_gettime`, made as a system call, and the stub around it.

The stub cannot run `rdtsc` or the host's vDSO while the trap is on. Turning it off needs every unpatched `rdtsc` on a page that runs to be disarmed, such as the one in `pthread_mutex_lock`, and that is the second option above. Until then a read costs 15 to 40 times its native time.

## Against the targets

They are 1.1 times the native time, and 1.3 with four threads under `--parallel`. **No quiet machine has timed them.** This is one run of `SEED=7 tools/benchmark/programs.py 1 solvers` at a load of about 90, so it shows neither a pass nor a miss.

| Search | Native, s | Perdure, s |
|---|--:|--:|
| Routing with loads; with time windows | 5.68; 1.39 | 5.83; 1.23 |
| CP-SAT, a job shop; a tour | 4.25; 4.22 | 3.84; 4.10 |
| The same with four workers and `--parallel` | 4.44; 1.98 | 6.77; 3.45 |
| HiGHS | 4.27 | 4.19 |
| `glpsol` | 0.75 | 1.16 |
| `cbc` | 3.27 | 3.21 |

An earlier run of `xz` took 17.1 s against 13.6. None of these times includes the upload of the solvers' 457 MiB, which took 4 s at each start.
