# Closes made a queue look empty

**Symptom.** A program closed 5,000 files while their server was frozen. With no call of its own in flight, its `try_take` then gave `EAGAIN` though a job waited. So did a free lease and a transfer.

**Cause.** One limit covered all of a process's calls. The runtime's closes are never refused, but they counted. `EAGAIN` means both "too many calls" and "empty".
The same limit let 64 MiB of writes to an absent server refuse calls to every other, and 1,024 closes kept a timed `take` from giving up.

**Fix.** Room is counted for each server, and for each of the node's own targets. Closes do not count, since there can be no more of them than there were handles.
Calls that nobody waits for have a limit of their own, and a call of up to 1 KiB is never refused for bytes. The table is searched only once the old total has been reached.

**What remains.** A program that has 4,096 calls of its own uncollected gets `EAGAIN` for the next, as documented.

**Test.** `test_closes_that_wait_for_another_server_do_not_make_a_queue_look_empty`, and the last three tests of `call_table_test.cc`.
