# A lock's holder was told that a file was missing

**How it showed.** A program had a shared lock on a host's file. During an outage the host took the lock and removed a file, whose `open` then gave `ENOENT`.

**Found by.** A reading of the known limits.

**Cause.** A missing file was let through if all that the holder had seen was unchanged. A rewritten one was not.

**Fix.** In and below the folder of a locked file, an `open` of a missing name gives `ENOLCK` if its folder changed in the gap.

**Test.** `test_a_doubt_counts_only_if_the_holder_has_seen_something_that_has_changed`.

**Cost.** So does one of a name that was never there.

**Failed attempts.** None.
