# A canary that was undone had cut the old program's journal

**How it showed.** A revision with a small `keep_journals` failed at once. The old program, which keeps everything, carried on with 3 of its 100 writes.

**Found by.** A tester of release 0.4.0.

**Cause.** The new program's limits applied from its start, and the old one took back the streams as they had been cut.

**Fix.** The new program's record has the old one's limits, and the looser of the two apply until its watch is over. A `retain` meanwhile changes both.

**Test.** `test_a_canary_that_is_undone_has_dropped_nothing_and_a_limit_set_meanwhile_stays`, and `failed-canary-cuts-the-old-programs-journal`.

**Cost.** A lower limit takes effect a watch later.

**Failed attempts.** None.
