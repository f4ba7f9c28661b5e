# The simulator left a table of seals behind when it swapped disks

**How it showed.** After [an unrelated change](stalled-log-cost-a-timely-holder-its-lease.md) had shifted its schedules, seed 160 of `CallsUnderRandomFaults` stopped a ledger with "a page fails its check".

**Found by.** The simulation of calls.

**Cause.** The table of seals is not on the simulated disk, but in a real folder. A swap of two disks left each table with the other server's database. A trace of system calls showed that one was kept and the other rebuilt.
A table knows a commit only by its first page, so the two young databases must have had the same one. A real disk takes its table along.

**Fix.** The swap exchanges the real folders too. The check is unchanged.

**Test.** That seed.

**Cost.** None.

**Failed attempts.** None.
