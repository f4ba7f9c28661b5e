# A shared lock was granted on a half-written host file

**How it showed.** A program of the host was amid an update, under its lock. A durable program took a shared lock and read. SQLite gave rows that were later rolled back.

**Found by.** A tester of the clients.

**Cause.** A host file is copied at its `open`, with no regard to the host's locks, and every shared lock on the copy succeeded.

**Fix.** The node looks for a writer's lock before and after the copy, and for a change during it. If it finds any, locks on that open file give `ENOLCK`.

**Test.** `test_no_lock_vouches_for_a_copy_made_under_a_writers_lock`.

**Cost.** Eight more system calls in the node for each `open`. It holds a shared `flock` for an instant, so a `flock -n` of the host can fail just then.

**Failed attempts.** None.

**Second reader.** A tester connected to a quiet database in WAL mode, which the host then checkpointed. The first query laid the new log over the old copy, and gave a
sum that never was. So a lock now also asks the host whether the file has been written since its `open`, which costs a call
(`test_no_lock_vouches_for_a_copy_of_a_file_that_has_since_been_written`). By reading, a checkpoint between SQLite's lock and its `open` of the log can still do that.
A tester of the files got locks, after a crash, on files that were quiet, replaced, removed or had a new mode, and found three faults in the first fix. A shared lock on a separate lock file excluded no writer of the host.
A SQLite reader that connected during a transaction which had written nothing was refused for good. And a program that only opened a file in a loop failed 50 of 13,938 tries of the host's `flock -n`.
