# `up` took a part that had just been killed for a running one

**How it showed.** `up` was given right after a `kill -9` of a busy storage server. Now and then it said that the site was ready, and
the server stayed stopped.

**Found by.** A tester of the operator's tools.

**Cause.** A killed process holds its folder, and its registration, until its last thread has left a sync.

**Fix.** `up` first waits for each part that has `SIGKILL` pending, has lost its main thread, or is dumping core.

**Test.** `test_a_part_that_is_dying_is_not_taken_for_running`.

**Cost.** One reading of `/proc` for each running part.

**Failed attempts.** None.

**Second reader.** Gave `up` right after killing two parts of a working site, 81 times. Both were running afterwards each time.
