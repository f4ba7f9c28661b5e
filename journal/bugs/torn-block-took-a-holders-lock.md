# A torn block took a holder's lock

**How it showed.** A power cut left a block that a lock's holder was writing partly old and partly new. The next start took that for another program's work, and the holder was killed.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** The read set allowed only the block's old hash and its new one.

**Fix.** Such a block is compared as it will be after the redo. That needs three things: the cache was lost, the file's time of change shows no later writer, and some sector already has the holder's bytes.

**Test.** `HolderAtPowerCut.KeepsItsLockThoughItsWriteIsTorn`, which tears the block in the disk's image, and the two tests after it.

**Cost.** Within the bytes of such a write, only the time of change now shows another program's work.

**Failed attempts.** None.
