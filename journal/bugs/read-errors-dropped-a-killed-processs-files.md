# Read errors dropped the private files of a killed process

**How it showed.** On a site of one node, a process could not resume while reads of the blobs failed, and was killed. After 20 tries the node gave up its files for good, though the disk had lost nothing.

**Found by.** A tester of release 0.4.0.

**Cause.** `LeftoversPacker` waited for an unreadable image only if the shard had other replicas.

**Fix.** It keeps the image and the log, says why the files cannot be packed, and tries again every 2 s.

**Test.** The script `kill-amid-read-errors-drops-the-leftovers`.

**Cost.** The store reports rot and a failed read alike. So on one node, a killed process whose image has rotted keeps its name until `perdure rm`, if it had run on since that checkpoint.

**Failed attempts.** None.
