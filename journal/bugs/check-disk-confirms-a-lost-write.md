# The check's failing disk confirmed a write that it lost

**How it showed.** Run 10 of the check broke `progress`. After `disk_fails` under Redis, its queue server refused to start, since the database had lost a position that it had confirmed.

**Found by.** The check, run by someone who wrote none of the product.

**Cause.** The check's own fault. It shut ext4 down under running programs, and a sync that the shutdown overtakes can report success for a write that is dropped.
Redis alone, with `appendfsync always` and no Perdure, lost a confirmed `INCR` in 58 of 400 such shutdowns. Each time its log told of a failed write and not of a failed sync,
as in run 10. The refusal is what the docs promise for a database that has lost a write.

**Fix.** On a machine whose data has one copy, every thread stands still while the disk fails. Nodes' disks fail as before.
Two other kinds, `node_disks_fail_in_sync` and `server_disks_fail_in_sync`, fail the device and leave ext4 alone. They freeze the file system that holds
its image, wait until a write stands at the device, shut that file system down, and thaw it. The freeze has synced each completed write, and every other gets `EIO`.

**Test.** The same Redis lost nothing in 420 failures. With the failing device it lost nothing in 300, nor did a loop of appends and `fdatasync`.
That shows little, since the old way lost nothing in 300 on that day either: the trust in the device rests on the freeze. Those experiments need root and loop devices, and are not among the tests.
A ledger whose syncs and writes were made to hide `EIO`, by a preloaded library, broke `failing-disk` at the first turn.

**Cost.** None in the product.

**Failed attempts.** Shrinking the loop device first, so that ext4 gave up its journal before the shutdown, lost a confirmed `INCR` in 112 of 316.
Looking for a thread in `fsync` missed the nodes and the ledger, whose writes sync themselves, so the kinds read the device's count of writes in flight.
If a second program syncs on Redis's disk, a failure can leave zeros at the end of its log, and Redis then refuses to start. In the check it has a disk to itself.

**Second reader.** Found the change as strict, by reading, and did not repeat the experiment. For run 10 itself the cause is an inference.
