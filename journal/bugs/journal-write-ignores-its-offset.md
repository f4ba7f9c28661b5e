# A write to an earlier place in a journal was appended

**How it showed.** `zipfile` wrote to a journal, and went back to complete a header. Every call succeeded, and the archive was corrupt.

**Found by.** A tester of the clients.

**Cause.** Every write to a journal appended, wherever it was aimed.

**Fix.** Without `O_APPEND`, a write with an offset, or after its cursor has been moved, gives `EPERM` unless it is at the end.

**Test.** `test_a_write_that_aims_anywhere_but_at_the_end_is_refused`. `Journals.AreAppendOnlyFiles` had expected the wrong answer, and now expects the refusal.

**Cost.** A writer that seeks to the end, and is then overtaken by another, is refused too.

**Failed attempts.** None.

**Second reader.** A tester of the files wrote journals with `cp`, `cat`, `dd`, `tar`, `tee`, `gzip`, `awk`, `sed`, Perl, Python's `copyfile` and `tarfile`, `pwritev` of 1.4 MB, and two openers at once. None was refused.
`xz -d` of a sparse file seeks over its holes, and got `EPERM`. Such a hole is now filled with zeros: `Journals.ASeekPastTheEndLeavesZerosAsInASparseFile`.
