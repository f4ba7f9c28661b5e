# Slow disks stopped nodes' loops, so that they seemed to be dead

**How it showed.** With every disk at 700 ms for 40 s, eight running nodes found each other silent 58 times. That caused 42 failovers and 9 restarts of servers, on the same disks, and broke P9 111 times.

**Found by.** A developer, by sampling the kernel's stack of each node's loop while it waited for a disk.

**Cause.** The loop submitted the log's writes to io_uring, which [we believed never to block](../log-commit-cost.md). But the submission sets the file's time, and on ext4 under Linux 7.3 that waited for the journal's commit: `do_get_write_access` was in 151 of 151 samples.

**Fix.** A thread writes and syncs the log, as it already did wherever io_uring is forbidden.

**Test.** `crawling-disks` of `workloads/overload.toml` at `eight`, seed 1. It now had no silence and no failover, and every promise held. CI does not run it, since a busy host causes failovers too.

**Cost.** By the earlier measurement, about 70 µs more CPU and 100 µs more latency for each write of the log. It was not timed again.

**Not chosen.** `IOSQE_ASYNC`. The kernel's worker would not have the loop's priority, and would wait behind the node's programs.
