# A node whose disk failed every read kept its shards

**How it showed.** One node of four restarted on a disk that took writes but failed reads. Its processes never resumed, and `status` did not name the disk. It fetched 17 GiB in a minute, for eight small processes.

**Found by.** An outside tester of the core.

**Cause.** Only a failed write counted as trouble with the disk. A blob that failed its read was fetched again, counted as stored, and failed again.

**Fix.** A mended blob is read back. Once one has been found damaged three times, the disk counts as failing for 10 s, as after a failed write, so the node gives up its shards. The scrub then checks only every 2 s.

**Test.** `Damage.ANodeThatCannotReadWhatItWritesGivesUpItsShardUntilItCan` failed before. In the tester's script, every process now runs again, and the node fetched 8 MiB.

**Cost.** One more read for each blob that is mended.

**Since.** That rule [stopped every process when all nodes shared the fault](shared-read-errors-stop-every-process.md). The same tester also found that [an unread index was never read again](unread-index-stranded-processes.md).
