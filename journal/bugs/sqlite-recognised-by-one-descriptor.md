# SQLite was recognised only by its first connection

**How it showed.** After a lost lock, a second thread's connection called a sound database malformed. And two idle readers with `mmap_size` made every writer fail.

**Found by.** An outside tester of the files.

**Cause.** A process's connections share the locks that its first descriptor took. A second one seemed to hold none, so its read got `EIO`, and its mapping got a guard.

**Fix.** A mapping asks for the process's locks on that file. A read gives `ENOLCK` whenever the image has any of SQLite's locks on that server, since those cover the logs too.

**Test.** `test_no_thread_is_told_that_a_sound_database_is_malformed`, which fails on release 0.3.0, and `SqliteMapping.OfNoConnectionKeepsWritersOut`, which fails under its emulation.

**Cost.** While such a lock is lost, other threads' plain reads get `ENOLCK` in place of `EIO`.

**Failed attempts.** None.
