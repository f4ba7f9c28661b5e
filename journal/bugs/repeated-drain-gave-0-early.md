# A repeated `drain` did not wait for the processes that the first had moved

**How it showed.** A drain timed out while a process was still resuming. Its repeat gave 0.

**Found by.** A developer.

**Cause.** The command waited only for the processes that it had seen on the nodes at its own start.

**Fix.** It also waits for those that are resuming in any shard whose last owner was one of the nodes. A repeat still passes over one that is parked, which the first drain has named.

**Test.** `test_a_repeated_drain_fails_too_while_a_process_that_it_moved_is_resuming` failed before.

**Cost.** One more survey of the nodes.

**Failed attempts.** None.

**Still open.** `test_a_drain_does_not_succeed_while_processes_lack_memory` once saw `drain` give 0, 3 s after the site began. By reading, a process is weighed only every 2 s,
so the heir still took them all for small. The test now waits until the nodes report the new sizes.
