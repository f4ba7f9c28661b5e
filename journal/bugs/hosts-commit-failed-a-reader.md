# A host's commit failed a reader of its database

**How it showed.** A program kept a connection to an SQLite file of the host, outside any mount. After the host's next commit, every query gave "database is locked".

**Found by.** It was a known issue of release 0.4.0.

**Cause.** A program reads the copy that its `open` made, and a lock was refused once the file differed from that.

**Fix.** When a process takes its first of SQLite's locks on a file that has changed, it copies the file again while the node holds the lock. SQLite takes no lock for the process's other connections meanwhile, so each of them moves to the locked copy at its next read or `fstat`.
A lock on a file that was written in the last 20 ms now compares the bytes the next time too, since a second write may keep the time.

**Test.** `test_kept_connections_see_each_commit_of_the_host`, `test_a_kept_connection_reads_only_whole_commits_of_a_busy_host`, and `hosts-commit-fails-a-reader`. One older test expected the refusal, and now expects the right rows.

**Cost.** The first query after each commit copies the whole file, as a new connection did, and keeps the host's writers out meanwhile.

**Failed attempts.** With that alone, the test of a busy host failed four times in four with "attempt to write a readonly database". `F_GETLK` showed no lock of the host's, so SQLite took a live writer's journal for a dead one's.
It now asks the host (`test_a_reader_does_not_take_a_live_writers_journal_for_a_dead_ones`).

**Still open.** In WAL mode a connection keeps its lock for good, and that lock keeps no writer out. So there is no moment at which the file and its log can be copied together, and the program must connect again.
