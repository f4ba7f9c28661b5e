# SQLite's WAL-reset bug could lose a server's commits

**Cause.** In SQLite 3.7.0 to 3.51.2, a checkpoint reads the log's header and then its count of copied frames, with no lock against a writer.
A commit between the two may start the log over. The checkpoint then marks as many frames of the new log as copied as the old one had, and
later commits that land there never reach the database. Perdure links 3.40.1, and checkpoints on a second connection.
This is from `walCheckpoint` and `walRestartLog` in SQLite's source, whose fix compares the salts again.

**Fix.** `kit/sqlite/reset_guard.h` gives a writer the locks for a reset only together with the checkpoint lock. Without them SQLite appends.
It is in the VFS, so it covers every connection of ours, those of commands too, and any other program's checkpoint.

**Rejected.** To hold commits back during our own background checkpoint: calls would wait for it, and a `sqlite3` shell that an operator opens
could still cause the bug. To link a later SQLite: Debian 12 has none, and an author's server links its own.

**Test.** `WalReset.ACommitAtTheStartOfAnotherConnectionsCheckpointLosesNoLaterOne` commits from inside a plain connection's checkpoint. Without the fix
it lost two commits. Its first form passed even so: it looked for the racing commit itself, which is copied, and ran `integrity_check`, which found a sound old state.

**A second reading**, with no new test, found no gap. A checkpoint that meets the writer's brief hold of its lock gets `SQLITE_BUSY`, and `Database::checkpoint` does not take that for a failure.
