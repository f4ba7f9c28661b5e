# Allocations and holes filled the nodes' disks

**How it showed.** One `fallocate` left 2 MiB on every node. Truncations kept 16 MiB of preallocated space each. A sparse file of 4 MiB filled a new disk of 600 MiB in a seeding.

**Found by.** Outside testers of replicated servers and of the files.

**Cause.** An allocation was compared only with the primary's free bytes. It went beyond the file's end, where a truncation did not look. Chunks were written with their zeros.

**Fix.** An allocation must fit the shard's room, and each copy makes it only within its own. A truncation always truncates. Seeding, conversion and restore write blocks of zeros as holes.

**Test.** `CopiesDisks.AnAllocationMustFitTheShardAndFillsNoDisk`, `ATruncationFreesWhatWasAllocated` and `ASeedingKeepsHoles`.

**Cost.** An allocation cannot take the last fifth of a small disk.

**Failed attempts.** None.
