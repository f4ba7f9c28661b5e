# A forked child kept a database in WAL mode locked

**How it showed.** A program with a pool of idle children lost its lock and closed its connection. New connections, and plain writes to the mount, failed until the children ended.

**Found by.** An outside tester of the files.

**Cause.** The server's lock lasted while any descriptor of the `-shm` was open.

**Fix.** It ends when no process of the image has a lock on the index. A child that goes on with its parent's connection takes it again, and SQLite then rebuilds the index.

**Test.** `test_a_forked_child_does_not_keep_others_out`. It fails on release 0.3.0.

**Cost.** None.

**Failed attempts.** None.
