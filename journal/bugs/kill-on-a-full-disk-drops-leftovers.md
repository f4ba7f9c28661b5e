# A kill on a full disk drops the leftovers

**Symptom.** A job's private file was in a completed checkpoint, and its node's disk filled. `kill` gave 0, `ps` had no reason, and `leftovers` said that it had left no files.
So it was for a paused job, and for a file of 200 KB. One of 1 KB was kept.

**Found by.** A tester of the last fixes.

**Cause.** By reading: `Remains::end_unsealed` drops the writer with its archive, and records `killed({})`.

**Not fixed.** There was no time to try a fix before release 0.3.1. The tester suggests keeping the last checkpoint until there is room to pack it, or at least a reason in `ps` and a warning from `kill`.

**Test.** `tests/known_issues/long/kill-on-a-full-disk-drops-leftovers.py`, which is expected to fail.
