# An upgrade cut another thread's long write

**How it showed.** One `write` of 60 MB to a mount left 2 MiB, and `upgrade` gave 0.

**Found by.** An outside tester of the client libraries.

**Cause.** The upgrade waited only for the pieces that were in flight.

**Fix.** The point waits while any thread is between the pieces of a write (`is_amid_write` in `src/kernel/upgrade_point.cc`). New writes are held back meanwhile.

**Test.** `test_other_threads_long_writes_land_whole`, whose serial case failed before.

**Cost.** The upgrade takes as long as that write.

**Failed attempts.** At first a write was held back only while another was half done. It then began in the step in which that one ended, so two writers kept the upgrade away for good.
