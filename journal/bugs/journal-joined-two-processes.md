# `perdure journal` joined the journals of two processes

**How it showed.** While a slow reader took the command's output, the process was purged and its name used again. The rest of the output was the new process's, and the status was 0.

**Found by.** An outside tester who checked a record of requests, by reading.

**Cause.** Each piece was asked for by name alone.

**Fix.** Each request names the process's origin, so the command fails with "has been replaced".

**Test.** `test_a_journal_is_not_joined_to_that_of_a_later_process_of_its_name`, which failed before.

**Cost.** None.

**That tester's other leads**, judged by reading. `leftovers` already compares the process's ID with each piece. `wait` gives no 125 for a new program that is parked on trial, since the node holds its answer back (`Upgrades::is_going_back`).
A program with no output can make a 256th journal. It works like the others and keeps no output from being written, so it is left.
