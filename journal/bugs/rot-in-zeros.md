# Seeding spread rot to every copy

**How it showed.** One flipped bit in a tar archive's padding, and a rolling restart, left all four copies damaged.

**Found by.** An outside tester of replicated servers.

**Cause.** The inspection skipped blocks whose checksum says zeros, and reads did not.

**Fix.** Both use one function, which gives zeros for such a block. A partial write into one first clears it, or the rot would count again.
A seeding could still spread rot in other blocks, and never end if each source had some. So a copy whose inspection finds bad blocks fetches those from any member, by their checksums. A block that no member has is listed as lost, once all have answered and none is whole. It then fails only the calls that need it.

**Test.** `CopiesDisks.RotInABlockOfZerosIsHarmlessEvenOnceThatIsWritten`, `DamagedCopies`, and `test_damaged_copies.py`.

**Cost.** A small edit more for each block that is first written in part. Damaged database pages are not combined, since copies lay them out differently.

**Failed attempts.** At first a copy with a bad block was still seeded, and only mended afterwards. By reading, three copies that were marked in quick succession could then all take on the fourth's unnoticed rot. So mending now comes first.
