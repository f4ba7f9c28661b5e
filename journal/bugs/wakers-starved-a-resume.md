# Wakes starved a resume

**How it showed.** Forty workers took turns on nodes that held three each. After one crash, eight or nine stayed `resuming` for as long as the load lasted.

**Found by.** A tester of release 0.4.0.

**Cause.** Wakes queued, and got freed memory at once. A resume was in no queue, and asked again every 500 ms. A process that had woken was also restored with all its pages, so it held them until its next sleep.

**Fix.** Both stand in [one line](../one-line-for-memory.md). A process that had lately woken is restored with its pages on demand.

**Test.** `Sleepers.AResumeGetsItsTurnAmongWakes`, `MemoryModel` and `wakers-starve-a-resume`.

**Cost.** The replay of such a process takes the faults that its first run took.

**Failed attempts.** None.
