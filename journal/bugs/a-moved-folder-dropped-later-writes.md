# Writes to a file that `mv` had copied were lost

**How it showed.** A script kept its log open in a folder from `mktemp -d`, moved the folder to `/tmp/runs/`, and logged two more lines. Every call succeeded, and the lines were nowhere.

**Found by.** A tester of release 0.4.0.

**Cause.** The rename gave `EXDEV`, so `mv` copied and removed. `ESTALE` was meant to show that, but only one branch of `SharedTmp::rename_now` set its mark, and only on the renamed inode.

**Fix.** `Vfs::rename` marks every file that is open for writing at or below the source, at each `EXDEV`, whichever file system gave it. Once such a file is removed, a change of its bytes gives `ESTALE`.

**Test.** `Releases.RandomMovesOfOpenFilesLoseNoWriteAndHideNoFile`, and `moved-temporary-folder-drops-later-writes`.

**Cost.** A program that moves its open log to another mount now gets errors, where Linux with two disks drops the writes silently.

**Failed attempts.** None.

**Still open.** A write between `mv`'s copy and its removal is lost, as between two disks on Linux, and only the next one fails. A store through a shared mapping cannot be refused.
