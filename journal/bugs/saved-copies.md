# Saved copies were not on the disk

**How it showed.** `storage get` gave status 0, the original was removed, and a power cut took the copy. `core` had
the same fault.

**Found by.** The review of release 0.1.0.

**Cause.** Only a copy that replaced a file was synced, and its folder never was. A core was renamed into place
unsynced.

**Fix.** Every copy is a draft that is synced and renamed, and then its folder is synced.

**Test.** `test_saved_copies_outlive_a_power_cut`, which failed before.

**Cost.** Two syncs for a `get`, and one of the whole file system for a `core`. Not measured.

**Second reader.** Saw the syncs of `storage get`, `core` and `journal --into` under `strace`. A `get` to a dangling
link, a FIFO and `/dev/stdout` wrote through each. No power was cut.
