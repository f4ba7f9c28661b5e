# An unused connection to a host's database hid a checkpoint

**How it showed.** A program kept one connection to a host's SQLite database in WAL mode, and had opened a second without using it. The host committed a row and checkpointed.
The second connection, or a later one that got its descriptor, then missed the row with no error. No fault was needed.
With a rollback journal, an idle connection likewise missed a row while a later one was in a transaction.

**Found by.** A second reader of [the fix for a reused descriptor](reused-descriptor-reads-a-later-log.md). The last case was found while it was being fixed.

**Cause.** Only a process's first connection takes a lock, so only its copy was compared with the host's file. For the others, the image just counted the opens of the database, and let as many opens of the log pass.
It knew neither which copy a log was for, nor how old that copy was.

**Fix.** SQLite examines a connection's descriptor just before it opens the log. So under SQLite's lock the image notes which copy each thread has looked at last. Once the log is pinned, the database is
pinned again, and the `open` gives `ENOLCK` unless that has the same bytes. A read of a copy that is older than the one which its process has locked gives `ENOLCK` too.

**Test.** `test_an_unused_connection_hides_no_checkpoint`, of whose twelve cases five gave a wrong count without the fix, and `test_one_connections_lock_vouches_for_no_older_copy_of_another`, which did too.

**Cost.** Each connection in WAL mode makes one more query of the host, which compares the database's bytes. A checkpoint between a connection's two opens is now an error, even where the copies would still fit.
The checkpoint has new fields.

**Failed attempts.** None was built. Refusing the log if any open copy is old would refuse every new connection beside a kept one. Keeping a list of the versions that await a log would pass a reused descriptor beside a newer, idle connection.

**Second reader.** In [the same run](host-wal-stalls-a-reader.md), a connection that had been opened before a checkpoint and first used after it gave an error. None gave an old count. Threads were not tried.
