# Read errors that all nodes share stop every process

**Symptom.** Reads of blobs gave `EIO` on all four nodes for 20 s, while writes worked. Running jobs, which need no reads, stopped for 19 to 22 s. With one read in ten failing for 80 s, they stopped for 39 s.
Nothing was lost. This is a regression of d488aff5.

**Found by.** A tester of the last fixes.

**Cause.** The scrub reads, and `BlobStore::on_damaged` sets `unreadable_until_`. `Election::reason_to_resign` gives way without asking whether another node is fit, and `Election::is_fit` then bars all.
`Item::damages` never goes back after a good read-back, so occasional errors add up.

**Not fixed.** There was no time to try a fix before release 0.3.1. The tester suggests resigning for read trouble only if `can_others_commit()`, letting such a node stand if no fit one does, and clearing `damages` after a good read-back.
The change that caused it is kept, since [the old bug](node-that-could-not-read-kept-its-shards.md) was worse: one node's unreadable disk stranded its processes for good. This one needs all of a shard's disks to fail reads, and ends with the fault.

**Test.** `tests/known_issues/long/shared-read-errors-stop-every-process.py`, which is expected to fail.
