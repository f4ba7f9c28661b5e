# A seeding fell behind during its own replay

**How it showed.** A node returned to a queue of 3 GiB that moved 12 MiB a second. It fetched the copy, fell behind the trim, and began again, 11 times in 241 s.

**Found by.** An outside tester of replicated servers.

**Cause.** After a fetch, the copy read its whole database to make the table of seals, and replayed its whole spool. It saved no new record meanwhile, and a trim waits only 5 s.

**Fix.** The fetch makes the table, on its own thread. The spool is replayed in slices, between which new records are saved. Each slice is 32 MiB longer than what has come since the last.

**Test.** `Seeding.ALongSpoolIsReplayedInSlicesWhileNewRecordsAreSaved`.

**Cost.** A flush for each slice.

**Failed attempts.** None.
