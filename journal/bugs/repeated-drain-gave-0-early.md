# A repeated `drain` did not wait for the processes that the first had moved

**How it showed.** A drain timed out while a process was still resuming. Its repeat gave 0.

**Found by.** A developer.

**Cause.** The command waited only for the processes that it had seen on the nodes at its own start.

**Fix.** It also waits for those that are resuming in any shard whose last owner was one of the nodes. A repeat still passes over one that is parked, which the first drain has named.

**Test.** `test_a_repeated_drain_fails_too_while_a_process_that_it_moved_is_resuming` failed before.

**Cost.** One more survey of the nodes.

**Failed attempts.** None.

**A second cause** is in [its own entry](drain-took-grown-processes-for-small.md).
