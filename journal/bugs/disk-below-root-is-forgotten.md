# One error, or a move, made a storage server forget a disk below its root

**How it showed.** A dead mount gave `ENOTCONN` as the server started, or the server was moved with `cp -a` while the disk was not mounted. The bare folder was then served.
A confirmed file was missing, and a new one was hidden when the disk came back.

**Found by.** An outside tester of the known issues.

**Cause.** Any failed look-up of [a mount point](disk-below-root.md) counted as its removal, and a move dropped the table.

**Fix.** Only `ENOENT`, `ENOTDIR` or a link in the way means that it has gone, at a start and at a clean stop. The table outlives a move. In a copy the calls wait at an empty mount point, and one with files in it is taken for a copy of the disk.

**Test.** `DiskBelowTheRoot.IsNotForgottenForAnError` and `ThatIsLateIsAwaitedInACopyOfTheRoot`. `MayBeCopiedIntoTheRoot` guards the other side.

**Cost.** If an empty disk is copied into the root, its folder must be given a file. At the first start of a copy, a stray file under the mount point still passes for the disk's.

**Failed attempts.** None.
