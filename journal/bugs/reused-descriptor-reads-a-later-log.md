# A new connection to a host's database read an old copy of it with a later log

**How it showed.** A program kept one connection to a host's SQLite database in WAL mode, and had closed a second. After an outage a third was refused its log, though the database had not changed.
With no outage, and after a checkpoint by the host, the third counted no rows in a table that had one.

**Found by.** A second reader of [locks on host files](host-lock-held-nowhere.md), and the second by a variation of that script while it was being fixed.

**Cause.** SQLite gives the new connection the closed one's descriptor, and takes no lock for it. So it reads an old copy of the database, and a new copy of the log.
The log was judged by its own time of change, but what matters is whether the database has changed.

**Fix.** Under a lock on SQLite's bytes, an `open` of the `-wal` that follows no new `open` of the database gives `ENOLCK` if the database has changed since the lock, and otherwise succeeds.

**Test.** `test_sqlites_lock_bars_its_log_only_if_the_database_has_changed` and `test_a_descriptor_that_sqlite_uses_again_gets_no_log_of_a_later_database`, which failed without the fix. The finder's script passes.

**Cost.** A `stat` for such an `open`. After any checkpoint, a program that reuses descriptors cannot connect until it has closed all its connections to that database, even where the old copy and the log would still fit.
A checkpoint between a connection's own two opens was not noticed.

**Failed attempts.** Excusing only a gap that had left the database unchanged ended the false error, but not the wrong count.

**Second reader.** At `84415bd` a tester's second connection missed a committed row, with no fault, if the host checkpointed between its `connect` and its first query.
So did a reused descriptor whose connection had been closed unused. Release 0.1.0 misses the row in the first case too.
That has [a file of its own](unused-connection-hides-a-checkpoint.md), whose fix replaces this one.
