# Two processes each missed the other's write

**How it showed.** Each of two processes was part-way through the other's file, set a flag in its own, and then read the other's flag. Both found it unset, in 20 rounds of 20. No order of the four calls allows that.

**Found by.** A tester of release 0.4.0.

**Cause.** Bytes that were read ahead outlasted the process's own write to another file of the same server. So the later read took effect before that write.

**Fix.** Any write to a mount drops them.

**Test.** `ReadAhead.SoDoesAWriteToAnotherFile` and `read-ahead-misses-both-writes`.

**Cost.** A loop that reads one file of a mount and writes another gets neither read-ahead nor gathered writes, and pays two round trips for each block, as a copy between two servers already did. It was not timed.

**Failed attempts.** Two cheaper rules were rejected on paper. To keep the bytes while a burst is unsent still puts the read before the write. To have the write's answer say whether the file that is being read has changed comes too late for a write that has returned early.
A lease on the file that is being read would be right on a replicated server. A pinned one cannot hold back the host's writers.
