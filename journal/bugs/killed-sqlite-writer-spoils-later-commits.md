# A killed SQLite writer spoiled later commits

**How it showed.** A writer in WAL mode had a forked child, and was killed amid a commit. A second writer committed 20 rows. When the child ran a command, 12 to 20 of them were lost.

**Found by.** An outside tester of the files.

**Cause.** The first pieces of a log's record were [held back](../sqlite-on-mounts.md) in the open file until the writing thread saw their answer. Any later `close` of an inherited descriptor sent them again, over newer frames.

**Fix.** Nothing is held back: each write is a call. The old class is kept only to replay logs of 0.3.0.

**Test.** `SqliteWal.AChildDoesNotRepeatItsDeadParentsWrite`, which fails under the old emulation.

**Cost.** By count, a commit of one page makes 2 writes in place of 1 in WAL mode, and 10 in place of 6 with a rollback journal. It was not timed. A process of 0.3.0 that holds such a piece at the upgrade still sends it.

**Failed attempts.** None was built. Treating the pieces as early writes would end the process when one fails, at a lost lock or a full disk, where SQLite now gets an error.
