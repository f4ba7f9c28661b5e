# After a lost lock, SQLite called a whole file malformed

**How it showed.** A reader was paused past its lock's term, and a writer took the lock. The reader's next query gave "database disk image is malformed".

**Found by.** The project's own test of SQLite writers that lose their locks.

**Cause.** SQLite reports a read that fails with `EIO` as corruption.

**Fix.** Such a read fails with `ENOLCK` if its thread or its descriptor has locked any of the 512 bytes that SQLite uses for locks. SQLite then reports "disk I/O error". Every other call, and every other program, still gets `EIO`.

**Test.** `test_sqlite_does_not_blame_the_file_for_a_lost_lock`, which failed without the fix. `test_sqlite_writers_that_lose_their_locks_lose_no_commit` no longer accepts the wrong error.

**Cost.** The emulation knows one program's convention.

**Failed attempts.** None.

**Second reader.** A tester of the files read the change and ran the case again, which passed. SQLite on a full disk, in four journal modes, never said "malformed".
With a write-ahead log and `synchronous=off` it said "file is not a database" there, before this fix too. No other way to lose a lock was tried.

**"Readonly database".** SQLite takes a failed `stat` of its database to mean that the file has moved. A `stat` that is refused to a thread with SQLite's locks is now asked again with no token.
Dropping the token from the first try would have left the server with no sight of it. `test_sqlite_does_not_call_its_database_read_only` failed without this.
