# Upgraded sleepers overfilled their nodes

**How it showed.** An upgrade of 32 sleepers of 80 MiB took nodes of 300 MiB far past their size.

**Found by.** A tester of release 0.4.0.

**Cause.** A new program was exempt from the check of memory, since it took the place of the old one. But a sleeper holds next to nothing.

**Fix.** It inherits the claim of an old program that was awake. Otherwise it [waits in line](../one-line-for-memory.md) with the size of that program. The nodes then held at most 242 MiB.

**Test.** `Memory.ASuccessorMayUseTheReserveAndCountsAsItsPredecessorWhileItLoads` and `upgraded-sleepers-overfill-their-nodes`.

**Cost.** Sleepers that do not fit awake are upgraded in waves.

**Failed attempts.** None.
