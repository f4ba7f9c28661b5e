# An upgrade stopped a parallel program far from its point

**How it showed.** A `--parallel` worker with a computing thread was upgraded between a payment and its ack. The new program paid the job again.

**Found by.** An outside tester of the client libraries.

**Cause.** "It stands at its point" was a flag that only the runtime's next `proceed` cleared. While any thread executes, a parallel kernel starts the others by itself.

**Fix.** The runtime no longer trusts what was true at an arrival. Each time that it decides whether to hold a program, it asks the kernel for the image's present `Stance`: whether a thread waits at a point, and whether
that point is still true of every thread and child (`src/kernel/upgrade_point.cc`). A parallel program stands at its point only while a thread waits there.

**Test.** `test_a_parallel_program_that_has_left_its_point_is_not_upgraded`, which needs no race.

**Cost.** A walk over the threads at each step, only while an upgrade is asked for.

**Failed attempts.** None.
