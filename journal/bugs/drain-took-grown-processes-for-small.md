# `drain` succeeded while the processes that it had moved lacked memory

**How it showed.** Eight processes grew by 170 MiB each, and their rack was drained at once. `drain` gave 0, and the heirs later stopped some of them for lack of memory. The test had been changed to take a checkpoint first.

**Found by.** A developer.

**Cause.** A heir admits a process by the size in its last checkpoint, and a process is weighed only every 2 s.

**Fix.** A move weighs each process as it halts, and logs the size if it has changed by more than a sixteenth and 2 MiB.

**Test.** `PlannedMove.IsGivenUpIfProcessesHaveJustOutgrownTheHeirsMemory`. `test_a_drain_does_not_succeed_while_processes_lack_memory` no longer takes a checkpoint first, but it depends on timing, and passed its one run without the fix.

**Cost.** One record for each such process.

**Failed attempts.** None.
