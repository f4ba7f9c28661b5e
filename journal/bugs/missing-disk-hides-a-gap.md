# A lock on a missing disk had a gap that was never checked

**How it showed.** A server crashed, and started again without the disk of a locked file. The host took the lock and changed a count. When the disk was back, the holder overwrote that count. Release 0.3.1 refused the write.

**Found by.** A reading of the rule that unbroken custody is no gap, before any release had it.

**Cause.** The start excused every holder whose locks the custodian handed over, and then let go of those on missing disks.

**Fix.** A lock counts as kept only if the inherited descriptor is of the file that the start finds.

**Tests.** `lock-on-a-missing-disk-hides-a-gap`, which failed before.
