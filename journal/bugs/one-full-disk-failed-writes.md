# One full disk failed a replicated server's writes

**How it showed.** In the run of [slow disks](slow-disks-kept-servers-down.md), 28 writes to three storage servers got `ENOSPC` within 0.6 s, which the checker counts against P5. The disk that had been filled was a standby's.

**Cause.** A shard's room is that of its best quorum, and a quorum counts only proven members. We infer that another member, whose log had been damaged 25 s before, was not yet proven. The only quorum then had the full disk.
Each error was recorded and had no effect, so nothing was lost.

**Fix.** A server is told that the disks are full only if that also holds with the members that are in touch and being refilled. Until they are proven, its writes go on, or wait for a trim.

At first, writes still failed with one member away and another full. Now a member counts with its last known room for two minutes after it fell silent, which covers a reboot. Writes wait meanwhile, and so do removals that come after them.
After that they get `ENOSPC`, so that removals can free the full disk.

**Test.** `ReplicatedVolumes.OneFullDiskFailsNoWriteWhileAnotherMemberIsRefilled` and `OneFullDiskFailsNoWriteUntilAnotherMemberHasBeenAwayForLong`.
