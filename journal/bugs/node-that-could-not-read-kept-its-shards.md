# A node whose disk failed every read kept its shards

**How it showed.** One node of four restarted on a disk that took writes but failed reads. Its processes never resumed, and `status` did not name the disk. It fetched 17 GiB in a minute, for eight small processes.

**Found by.** An outside tester of the core.

**Cause.** Only a failed write counted as trouble with the disk. A blob that failed its read was fetched again, counted as stored, and failed again.

**Fix.** A mended blob is read back. Once one has been found damaged three times, the disk counts as failing for 10 s, as after a failed write, so the node gives up its shards. The scrub then checks only every 2 s.

**Test.** `Damage.ANodeThatCannotReadWhatItWritesGivesUpItsShardUntilItCan` failed before. In the tester's script, every process now runs again, and the node fetched 8 MiB.

**Cost.** One more read for each blob that is mended.

**Left open.** The same tester made every node's reads fail for the first 3 s after a power cut. The logs are read again, but the index of blobs is not, so processes wait until the nodes are restarted. Nothing is lost.
Reading it later means merging its entries with those written since, while the space that they name is guarded. That was not attempted, since a mistake there could overwrite the last copy of a blob. `passing-read-error-strands-every-process` shows it.
