# Retention kept part of a large write

**How it showed.** Four records of 3 MiB were each written whole, and 4 MiB were to be kept. What was left began in the
middle of one.

**Found by.** The review of release 0.1.0.

**Cause.** The kernel passes a write on in pieces of 1 MiB, and the end of each was a place to cut.

**Fix.** A later piece is logged as continuing its write, and removes the mark before it.

**Test.** `AWriteThatCameInPiecesIsNotCut` and `test_a_write_of_several_mebibytes_is_dropped_whole`.

**Cost.** One more field in such entries. A write that stands still between two pieces for longer than the limit on age
can still lose its start.

**Failed attempts.** None.

**Second reader.** Wrote records of 3 and 19 MiB with `write`, and of 3 MiB with `writev`, kept 4 MiB and crashed the
site. What was left began at a record. Two writers at once were not tried.
