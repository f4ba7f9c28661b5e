# One stalled disk made checkpoints late

**Found by** a developer, in a [restart of the full site](../runs/the-restarts-tail.md#what-broke) with seed 80112.

**How it showed.** P3 broke 685 times. The lab kept four cases, with checkpoints 10 to 17 s apart. Each involved one of two hosts whose writes stalled for up to 2.7 s at a time.

**Cause.** There were four.

- In three of the cases the stalled host was the owner. A blob took 12 s there and 0.1 s on the three other members, and a put needed the owner's disk.
- A put waits 3 s for the last member unless its checkpoint is due. After a move, the new owner counted the interval from the move, so an overdue checkpoint waited 3 s more for the node that had just shed it. We read this from the code, and it fits the 17 s of the first case.
- A first checkpoint after a restart could be put off until 8 s after the resume, and did not count as due before then. In the fourth second of checkpoints, dozens of nodes logged such waits of 2.5 to 3.3 s for one slow member.
- In the fourth case the stalled host was a member, and another member was slow too. The spares were called, and a checkpoint still waited 8.4 s. [That is another bug](checkpoints-waited-for-a-needed-laggard.md).

**Fix.** [A put can leave the owner behind](../leaving-the-owner-behind.md). A checkpoint is due an interval after the process's last one, wherever that was taken, or after its resume. A rush puts it off by at most two fifths of an interval, which leaves 3 s to store it.

**Test.** `StalledOwner` in `tests/store`, `StalledDisk` in `tests/joined_sim`, and the script `stalled-disk-delays-checkpoints`.

**Cost.** Checkpoints begin a second sooner after a restart. The design's entry has the rest.
