# A failover in a large upload looked like a full disk

**How it showed.** `run --count 120` of a program of 40 MiB failed for every name with "the room on a node's disk is too little for its files", when a node was killed or frozen during the upload. The disks had room, and nothing was lost.

**Found by.** Killing or freezing a node at a random time in `run --count`. Two of 24 runs failed, both among the five with a program of over 32 MiB.

**Cause.** The rest of the file went to the shard's new owner. Past 32 MiB a node writes to a spool, which it makes at the piece that crosses that size. A node that had missed that piece asked for the free space of its file in memory, which is reported as 0. One that had just finished the same file for another shard had no file left, which also counted as a full disk.

**Fix.** A node passes over a piece that does not continue its connection's file. If it then lacks the program, the command sends it again, as it did for a small one.

**Test.** `ANewOwnerDoesNotRefuseTheRestOfALargeFile` fails without the fix.
