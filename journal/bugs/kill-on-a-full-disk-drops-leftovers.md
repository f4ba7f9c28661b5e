# A kill on a full disk drops the leftovers

**Symptom.** A job's private file was in a completed checkpoint, and its node's disk filled. `kill` gave 0, `ps` had no reason, and `leftovers` said that it had left no files.
So it was for a paused job, and for a file of 200 KB. One of 1 KB was kept.

**Found by.** A tester of the last fixes.

**Cause.** By reading: `Remains::end_unsealed` drops the writer with its archive, and records `killed({})`.

**Fix.** A kill [keeps the checkpoint and log](../packing-after-a-kill.md) until the leftovers are stored.

**Test.** `kill-on-a-full-disk-drops-leftovers`, and `test_on_a_full_disk_they_wait_for_room_through_a_crash`.
