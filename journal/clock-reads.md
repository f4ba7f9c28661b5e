# Calls that the stub answers: clocks, output and `brk`

## The problem

A clock read was a round trip to the node and a log entry: about 50 µs of CPU. `cbc` calls `getrusage`
9,000 times in one solve, and event loops read the clock at every turn.

## Options

1. **Make up readings** between real ones, by a fixed step. Nothing to log, but timings inside a program
   become fiction, and the choice of when to resynchronise is itself an input.
2. **A vDSO of our own**, with no trap at all. Fastest, but the program would then run the stub's code on
   its own stack, and a checkpoint could fall inside it. That puts the stub in the image.
3. **The stub answers inside its signal handler**, and notes each reading in shared memory. The node logs
   them as one entry at the next stop, and in a replay hands them back before the run.

3 was built first, and 2 on top of it later. A replay serves "the first so many calls that qualify", so qualifying depends only on
the call's arguments, and each step gets one loan of fresh readings, however often it is interrupted.
CPU clocks continue from the node's last answer until the thread changes.

## Numbers

300,000 reads in a loop, on a busy 32-core virtual machine:

| | `CLOCK_MONOTONIC` | CPU clock | `getrusage` |
|---|---|---|---|
| First version: one host call to check the pointer, one to read | 3.5 µs | 4.2 µs | 4.9 µs |
| Reading straight into the program's buffer, two runs | 2.7, 3.0 µs | 2.7, 3.4 µs | 3.4, 3.7 µs |

What is left is mostly Linux's own delivery of `SIGSYS`, which saves the vector registers. Only option 2
avoids that.

## The vDSO after all

`glpsol` still ran 20% slow, and the blame went to its thousand trips to the node. That was wrong: `strace`
cannot show calls that the host's vDSO serves, and a profile found about 100,000 `gettimeofday` calls, at
2.2 µs each. They were a tenth of its run.

The objection to option 2 was that the stub would become part of the image. Three rules answer it:

- The vDSO is a page of its own with a fixed layout, and holds no logic. It lies outside the stub's 4 GiB
  window, or the filter would let its fallback system calls through to the host.
- The stub's part runs on the stub's stack, and an interrupt waits until it is out. Its last instructions look
  for one that has waited. Single-stepping out of it, or having the node try again, would have cost more.
- Both ways use the same loan and leave the same registers, so a replay may take either.

A read went from 2.2 to 0.34 µs, most of which is the host's system call. `getrusage` has no vDSO entry, and
still takes 2.6 µs.

## Output

A write to standard output took 120 µs, and solvers print as they go. Now the stub keeps the bytes, and notes
their checksum among the readings. It takes 2.0 to 2.3 µs.

Logging each write as a step of its own was weighed and not built. A replay would then have to stop the program
wherever the node had fetched the bytes. As an event, the bytes come from the log, and the replay only drops
what the program writes again. The bytes and their checksums are one entry, because a crash between two would
lose output or repeat it. The loan is withheld while another thread wants a turn: without traps, that turn would
cost a pre-emption and a checkpoint.

## The same trick for `brk`

`glpsol` on `tsp.mod` calls `brk` 4,751 times in a second or two, and 4,415 of those give back about 8 KiB.
The answer follows from the image, so the stub gives it with no log entry, and the node unmaps the pages at
the next stop. Growing went to the node until [later](counter-patches.md).
