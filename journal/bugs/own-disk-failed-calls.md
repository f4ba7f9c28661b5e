# An error of one copy's disk failed calls

**How it showed.** A bad ext4 inode on the primary failed a file's reads with `EBADMSG` for good. A full disk under the primary failed dozens of appends before the server moved. A flipped bit in the file `copy` passed for a newer format. A burst hung after a failover to Btrfs.

**Found by.** Outside testers of replicated servers, of the files and of overload.

**Cause.** Only `EIO` counted as damage, and any other error became the call's outcome. The file `copy` had no checksum. A promise was kept only on a file system on which it could be made.

**Fix.** A file that cannot be read is damage, and any other error stops the server. A seeding leaves such a file behind in a renamed folder, since it cannot be removed. Writes wait while only the primary is full. `copy` has a checksum. Promises are kept by the free space.

**Test.** `CopiesDisks.AFileThatCannotBeOpenedIsDamageWhichASeedingReplaces`, `AFullDiskFailsAWriteOnlyIfTheShardIsFullToo` and `NoFlippedBitPassesForANewerFormat`. Only the finder's script tries Btrfs.

**Cost.** None known.

**Failed attempts.** None.
