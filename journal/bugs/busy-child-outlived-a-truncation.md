# Under `--parallel`, a busy child read past the end of a truncated file

**How it showed.** A parent emptied a shared file. Its child, which spun on another core, read the old page and got no `SIGBUS`.

**Cause.** The node queues a change to a host process's map, and the stub makes it when a thread next resumes. A thread that never stopped kept the old map.

**Fix.** `set_reach` halts the threads of each address space whose map it changes, and of no other. A process that takes turns on one core has none running then, so its log is as before.

**Test.** `parallel-mapping-outlives-a-truncation`, which failed before.
