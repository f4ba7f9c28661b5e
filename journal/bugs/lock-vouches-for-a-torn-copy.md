# A shared lock was granted on a half-written host file

**How it showed.** A program of the host was amid an update, under its lock. A durable program took a shared lock and read. SQLite gave rows that were later rolled back.
With a database in WAL mode, it laid a later log over the old copy. A lock on an empty lock file let it read other files amid a write.

**Found by.** Testers of the clients and of the files.

**Cause.** A host file is copied at its `open`, with no regard to the host's locks, and every shared lock on the copy succeeded.

**Fix.** A lock asks the host. If the file has been written since its `open`, it gives `ENOLCK`. If a writer's lock is in its way, it gives `EAGAIN`, or `ENOLCK` in place of a wait.
A lock on a folder or an empty file can only be meant to guard other files, and is refused by name.

**Test.** In `tests/e2e/test_host_files.py`: the two named `test_no_lock_vouches`, and `test_a_writers_lock_excludes_only_its_own_bytes`. The test of the refused locks went with that refusal.

**Cost.** A call to the host for each lock. For a `flock`, the node holds the same lock for an instant.

**Since then.** The node [holds the lock](host-lock-held-nowhere.md), and one on a folder or an empty file is granted again.

**Failed attempts.** The first fix looked for a writer's lock at each `open`. Its shared `flock` made the host's own `flock -n` fail, 50 times in 13,938. And a lock on any byte
refused the copy for good, so a transaction that had written nothing locked a SQLite reader out.

**Second reader.** Testers found those two, the WAL case and the lock file. Under the first fix, one got locks, after a crash, on files that were quiet, replaced, removed or had a new mode.
Another showed that a store through a mapping changes no time, so an open file's first lock now compares its bytes too.
Its script then passed, and locks on a quiet file of 150 MiB were granted through two crashes. SQLite now says "database is locked" of a host's empty database, and of one that was only
touched since its `open`. Both could be read before.
