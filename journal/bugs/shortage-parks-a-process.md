# A process was parked because its node had no descriptors to spare

**How it showed.** A running node's limit on open files was cut to 3 for 28 s, and a program's host process was killed. It was parked: "lost 20 times in a row: cannot be restored: cannot make
memory to share with a host process: Too many open files". It stayed so after the limit was raised.

**Found by.** A tester of the emulated kernel, who saw it once beside programs that held many sockets.

**Cause.** Every failed restore counted toward parking, unless it waited for the repair of a blob.

**Fix.** A life that ends with the node's `EMFILE` or `ENFILE` is tried again every second, for as long as that lasts.

**Test.** None in the suite, since twenty tries take 22 s. The steps above, as a script, parked the process before the fix, and it ran to its end after.

**Cost.** A process that can never fit its node's limit stays `resuming`, with the reason.

**Failed attempts.** None.

**Second reader.** Cut the limit of one node of three to 3 for 26 s, and killed the host processes of a logged and a parallel program there. Both resumed once it was raised, and their output was whole.

**Further reader.** Killed two programs and their children on a node with 3 descriptors, and raised the limit step by step for 35 s; neither was parked, and both ended rightly.
