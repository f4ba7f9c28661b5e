# Loops in the real-time class filled a core

**How it showed.** Three nodes ran as root on one core, with 35 busy programs. A program waited 10 s for a file of its host, and its checkpoint grew 10.2 s old, which breaks P3. With release 0.4.0 the oldest was 5.2 s.
A computing program of the host got 2% of the core, where it had got 7 to 10%. No release had this bug.

**Found by.** A tester of the speed work after 0.4.0.

**Cause.** [Each loop](../real-time-loops.md) may be in that class for 60% of the time, and there were six. So the programs and all workers shared the little that Linux keeps from that class.

**Fix.** A loop uses the class only if the host's nodes and their server hosts, at 60% each, could not fill the cores that it may run on.

**Test.** `NodeSize.LoopsThatCouldFillTheCoresGetNoRealTime`.

**Cost.** Such a host does without the class. The count is of the site's nodes with the same `host`, as the node starts. It misses other sites on that machine, and is too cautious for nodes that are pinned to cores of their own.

**The option that was not taken.** A smaller share for each loop would keep some of the gain, but we had no measurements to choose it by.
