# A database past 1 GiB ruined every copy

**How it showed.** A backup or a seeding of a queue of 1,040 MiB marked all its sound copies as damaged, and the server stayed down.

**Found by.** An outside tester of replicated servers.

**Cause.** SQLite never writes the page at 1 GiB, whose bytes it locks. A seeding's source checked that page's seal, and marked itself. The caller then tried each other source.

**Fix.** The seal's check leaves that page out. Also, a verdict no longer costs the last copy: one that is marked as damaged, has no source and was touched by no fetch is checked again, and is whole if it passes. A copy that was outvoted or is behind does not appeal.

**Test.** `CopiesDisks.ADatabasePastSqlitesLockBytesIsASoundSource`, and `DamagedCopies` in the simulator.

**Cost.** While no copy is whole, each may be read whole once a minute.

**Failed attempts.** None.
