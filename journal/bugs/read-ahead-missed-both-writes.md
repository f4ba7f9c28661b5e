# Two processes each missed the other's write

**How it showed.** Each of two processes was part-way through the other's file, set a flag in its own, and then read the other's flag. Both found it unset, in 20 rounds of 20. No order of the four calls allows that.

**Found by.** A tester of release 0.4.0.

**Cause.** Bytes that were read ahead outlasted the process's own write to another file of the same server. So the later read took effect before that write.

**Fix.** Any write to a mount drops them.

**Test.** `ReadAhead.SoDoesAWriteToAnotherFile` and `read-ahead-misses-both-writes`.

**Cost.** A loop that reads one file of a mount and writes another gets neither read-ahead nor gathered writes, and pays two round trips for each block, as a copy between two servers already did.
On a busy 32-core machine with a pinned server, `sed`, `awk`, `tr`, `tar` and `dd bs=4k` each took 10.5 s for 16 MiB, against 0.8 to 1.3 s on release 0.4.0. `dd bs=512` took 43 s for 4 MB, against 0.6 s.
`cp`, `cat` and `gzip` use large blocks, and were no slower. Each figure is the better of two runs, and the load differed between the releases.

**Failed attempts.** Two cheaper rules were rejected on paper. To keep the bytes while a burst is unsent still puts the read before the write. To have the write's answer say whether the file that is being read has changed comes too late for a write that has returned early.
A lease on the file that is being read would be right on a replicated server. A pinned one cannot hold back the host's writers.
