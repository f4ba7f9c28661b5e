# The lab's checker blamed a replicated server whose shard was full

**How it showed.** With the disks of two racks of four full, writes to files got `ENOSPC`, and the checker counted each against P5, and against P11 if a checkpoint had caught the call.
A run of four machines had 31 such reports. All that it listed were of the three storage servers that ran on the two machines with room.

**Cause.** The product was right. A shard's room is that of its best quorum, and each three of four members included a full one. The refused writes had no effect.
The checker took a replicated server for full only if the machine that ran it was.

**Fix.** It also does so if a member of the server's shard is full, and the rest may be no quorum. One full member beside three sound ones still excuses nothing, unless the server ran there. The same record now passes.

**Test.** `TwoFullMembersExcuseNoSpaceWhereverTheServerRuns` and `ALostQuorumExcusesNoSpaceOnlyIfAMemberIsFull`, which both fail without the fix.
