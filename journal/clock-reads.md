# Reading a clock in 3 µs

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

Only 3 was built. A replay serves "the first so many calls that qualify", so qualifying depends only on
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

## The same trick for `brk`

`glpsol` on `tsp.mod` calls `brk` 4,751 times in a second or two, and 4,415 of those give back about 8 KiB.
The answer follows from the image, so the stub gives it with no log entry, and the node unmaps the pages at
the next stop. Growing still goes to the node, which is what makes regained pages zero.
