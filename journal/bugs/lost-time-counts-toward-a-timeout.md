# A crash undid a program's work, but not its clock

**How it showed.** Under `--parallel`, a thread slept 1 s six times and was given 8 s. After one kill of the node the wait timed out, and one sleep had taken 4.7 s.
A program that had been pre-empted once did the same.

**Found by.** A tester of the core. Release 0.1.0 has it too.

**Cause.** A Tick logs the running time of each process with an alarm. It did so also while the process's entries were being dropped. The program then went
back to its checkpoint, and its clock went on from the crash.

**Fix.** A Tick leaves out a process that has run unlogged since its last checkpoint, or whose checkpoint is still being stored.

**Test.** `test_the_time_of_work_that_a_crash_undoes_does_not_count`.

**Cost.** A crash can lengthen such a program's sleep by the age of its checkpoint. A logged thread that computes while an alarm is set is, by reading, still charged twice for the little that it redoes.

**Failed attempts.** None.

**Second reader.** A tester killed the node every 2 s under parallel and pre-empted programs that slept for 6 s, and saw no sleep that ended before the fix and failed to end after it.
With or without the fix, the sleep did not end in 12 lives if a second thread of a parallel program kept waking and checkpoints were 60 s apart.

**The sleep that never ended.** A resumed parallel program now takes a checkpoint within a second (`test_a_resumed_parallel_program_soon_gets_a_checkpoint`). So a site's restart has those checkpoints sooner, which was not measured.
The first try did so only from the second lost life on. That failed, since a parallel life leaves no record that could be counted.

**The redo.** By reading, that is no fault. The thread does run for that time, once before the crash and once in the replay, so its timeout never comes before it has been up for that long.
