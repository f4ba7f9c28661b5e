# A fault's handler saw the wrong place, and no cause

**How it showed.** With a lower signal pending, a `SIGSEGV` handler got the registers of that signal's handler. It always found 0 in
`REG_ERR` and `REG_TRAPNO`, so a program that tracks its writes by faults saved nothing.

**Found by.** An outside tester of replay.

**Cause.** Signals were taken by number alone. The stub passed on no register beyond `rflags`.

**Fix.** Signals come in Linux's order: a fault, the thread's own, and then the process's. The trap's number and error code are kept with
the thread. The bit for a present page comes from the map, since the host's would differ in a replay. Old logs replay by
`quirk::signals_by_number` and `quirk::untold_traps`.

**Test.** `faults` of `Program.BehavesAsOnLinuxThroughCrashes`.

**Cost.** None.

**Failed attempts.** None.
