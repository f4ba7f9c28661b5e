# One lost blob failed every backup

**How it showed.** Part of one process's journal had no sound copy. No backup of the site could be taken until that process was purged.

**Found by.** A review of release 0.3.0.

**Cause.** A backup asked only the shard's owner for a blob, and had no way to leave one out.

**Fix.** It asks the shard's other members. If all answer and none has the blob, the manifest lists it as lost, the command names its process, and a restore leaves it out.
The restored site then has the same damage as the first. A backup with a new loss does not replace an earlier one, which may have a sound older state of that process.
A lost blob of a volume shard still fails the backup, since the server's later records could not be applied.

**Test.** The three tests with `blob` in their names in `test_backup.py`, and the script `lost-blob-fails-every-backup`. The test of another replica passed before too, and guards against taking such a blob for lost.

**Cost.** `store.backup/2`, and a new field in the manifest.

**Failed attempts.** At first only a base gave the process's name, so a blob that a batch named was put down to its shard. A blob that several processes share, such as a program's file, is still put down to only one of them.
