# An unmapped file still counted as mapped

**How it showed.** On a replicated server, a truncation after `munmap` gave `ETXTBSY`, and a loop that appended and mapped soon got `ENODEV`.

**Found by.** An outside tester of the files.

**Cause.** A snapshot is held until a checkpoint after its unmapping, since a replay may need it.

**Fix.** After either refusal, the process waits until its unmapped snapshots are closed, and asks again.

**Test.** `test_what_has_been_unmapped_stops_neither_a_truncation_nor_a_new_version`. It fails on release 0.3.0.

**Cost.** Such a call takes about a second. Another process can still be refused within that second.

**Failed attempts.** None.
