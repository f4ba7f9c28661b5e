# A small hole was not written again after a failed write-back

**How it showed.** A program punched 512 bytes out of five files, on a site whose nodes share a disk. One write-back failed. After a reboot that block was damaged in all 20 copies.

**Found by.** An outside tester of replicated servers.

**Cause.** Clearing up to one block was skipped if it read as zeros. In the replay after the failed sync, only the kernel's cache had those zeros.

**Fix.** They are written again, unless the range is a hole already.

**Test.** `CopiesDisks.ASmallHoleIsWrittenAgainThoughItReadsAsZeros`.

**Cost.** One more cached write when a block of zeros that has space is first written in part.

**Failed attempts.** None.
