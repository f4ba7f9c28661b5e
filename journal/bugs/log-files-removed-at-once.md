# A commit waited for the removal of a whole log

**How it showed.** A program wrote 1,500 MiB to `/tmp` and exited. A quiet neighbour's one-byte journal write then took
250 to 760 ms, also with the site in memory.

**Found by.** The review of release 0.1.0, as one call that freezes a node. Its other case, a large `fork`, no longer stalled.

**Cause.** The leftovers passed through the log. A profile of the stall had only `unlink` in it: the batch that followed
the trim removed every dead file before it was acknowledged.

**Fix.** A batch retires at most eight files, and empty batches follow until none is dead. After a failed write all go
at once, since it may have lacked their space.

**Test.** `Bounds.ALongLogThatIsTrimmedLosesItsFilesAFewAtEachBatch`. In three runs each on a busy machine, the stall was
36 to 49 ms with the site in memory, and 52 to 173 ms on a disk. The removal after a failed write has no test of its own.

**Cost.** One more sync for each 32 MiB of a large trim.

**Failed attempts.** None.

**Second reader.** Purged a process that had left 400 MB in `/tmp`, and killed every part at once. The site started, and
within 15 s the node's folder had gone from 838 to 41 MiB. Measured no stall, and did not read the change.
