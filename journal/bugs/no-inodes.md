# A lack of inodes stopped a replicated server for good

**How it showed.** About 1,090 files were confirmed on disks with 1,024 inodes. After a restart no copy could apply its log, so nothing could be read or removed.

**Found by.** An outside tester of the files.

**Cause.** Room counted only bytes, and edits were applied strictly in order.

**Fix.** An edit that finds no room waits only behind those of its own object. Those that lack an inode are saved in the database by the flush, so the server starts and removals run. Copies leave the last inodes to their node. Members report a lack, the server refuses new files when no quorum has inodes, and an owner that alone lacks them hands its shard on.

**Test.** `CopiesDisks.EditsThatFindNoInodeAreFlushedReadSeededAndRemoved`, `AShardThatLacksInodesRefusesOnlyNewFiles` and `ARemovalPassesAWriteThatWaitsForRoom`.

**Cost.** A `statvfs` for each new large file, and up to 128 MiB of memory for a copy that has no room.

**Failed attempts.** None.
