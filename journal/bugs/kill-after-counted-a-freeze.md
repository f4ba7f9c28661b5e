# `kill_after` counted a freeze of the node

**How it showed.** A node was frozen for longer than `kill_after`. At the thaw it killed a healthy worker, whose paid job was set aside.

**Found by.** A tester of release 0.4.0.

**Cause.** The term went by the monotonic clock.

**Fix.** It goes by the node's clock of running time, and leaves out the time for which the node keeps the program waiting for disk room, its log or memory, and the time for which a server that it has called is down.

**Test.** `test_kill_after_does_not_count_a_freeze_of_the_node` and its neighbour, and `kill-after-counts-a-frozen-node`.

**Cost.** None.

**Failed attempts.** None.
