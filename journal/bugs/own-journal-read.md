# A program could not read its own journal

**How it showed.** A read failed with `ENODATA` on a busy node with no fault, and on a node whose copy had rotted while
three sound ones existed.

**Found by.** The review of release 0.1.0.

**Cause.** The read chose its blobs when it was queued. A checkpoint could merge them away before its turn, and any
failure went straight to the program.

**Fix.** The read is made again every 250 ms, from the blobs that the stream names then. It fails only if those are
unreadable and the shard has no other replica.

**Test.** `tests/e2e/test_own_journal.py` covers the rot. The race with a merge takes the same path, and has no test of
its own.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** Ran three programs that appended to their journals and read them at random, with a checkpoint every
0.2 s and one crash. The two whose output was checked made over 900 reads each, all right. Rot was not tried.

**A second fix.** If every replica had lost the blob, the read waited for good. It now fails with `ENODATA` once each has denied it. `test_a_read_fails_if_every_copy_is_damaged` hung before.
