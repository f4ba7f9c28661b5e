# A full disk tore a write over a hole

**How it showed.** A write past the end of a sparse file got `ENOSPC`. The next, over data and a hole, got `EIO` and had replaced 512 KiB.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** Holes were inferred from the count of blocks, which includes those that a failed `fallocate` left past the end.

**Fix.** The server asks `SEEK_HOLE`.

**Test.** `ClonedDisk.ThatIsFullTearsNoWriteOverAHole`.

**Cost.** One `lseek` for each overwrite of more than a block, which walks the extents up to the next hole.

**Failed attempts.** None.
