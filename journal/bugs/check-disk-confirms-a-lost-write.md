# The check's failing disk confirmed a write that it lost

**How it showed.** Run 10 of the check broke `progress`. After `disk_fails` under Redis, its queue server refused to start, since the database had lost a position that it had confirmed.

**Found by.** The check, run by someone who wrote none of the product.

**Cause.** The check's own fault. It shut ext4 down under running programs, and a sync that the shutdown overtakes can report success for a write that is dropped.
Redis alone, with `appendfsync always` and no Perdure, lost a confirmed `INCR` in 58 of 400 such shutdowns. Each time its log told of a failed write and not of a failed sync,
as in run 10. The refusal is what the docs promise for a database that has lost a write.

**Fix.** On a machine whose data has one copy, every thread stands still while the disk fails. Nodes' disks fail as before.
So those servers no longer meet this fault in the middle of a sync. `failed_sync` and the power cuts still strike there.

**Test.** The same Redis lost nothing in 420 failures. That experiment needs root and loop devices, and is not among the tests.

**Cost.** None in the product.

**Failed attempts.** Shrinking the loop device first, so that ext4 gave up its journal before the shutdown, lost a confirmed `INCR` in 112 of 316.

**Second reader.** Found the change as strict, by reading, and did not repeat the experiment. For run 10 itself the cause is an inference.
