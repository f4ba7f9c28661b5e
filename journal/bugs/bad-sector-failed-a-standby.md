# A bad sector failed a standby for good

**How it showed.** The last block of a file became unreadable on a standby's Btrfs disk. After an append, that copy stayed `failed`, and was never seeded.

**Found by.** An outside tester of replicated servers.

**Cause.** `EIO` from a write was never taken for damage. But a write to part of a block must read it first. A seeding would have failed in the same way, as would a source with such a block.

**Fix.** After such a failure the copy reads the blocks concerned, and is marked if it cannot. A seeding cuts off an unreadable end of a file before it writes it.
A source sends zeros for a block that it cannot read, which the new copy finds by its checksum, and mends.

**Test.** `CopiesDisks.ABadSectorUnderAnAppendIsDamageWhichASeedingReplaces` and `ABadSectorInASourceCostsTheNewCopyOnlyThatBlock`.

**Cost.** A disk that fails reads and writes for a moment may cost a check or a seeding.

**Failed attempts.** None was built. Overwriting the block with zeros, so that it can be mended, would destroy a sound one if the failure was passing.
