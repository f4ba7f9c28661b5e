# Closing an `O_PATH` descriptor dropped the process's record locks

**How it showed.** A program held `lockf` on a mounted file, and called `fchmodat` with `AT_SYMLINK_NOFOLLOW`, for which glibc opens and closes the file with `O_PATH`. Its child then got the lock.
Linux and release 0.1.0 keep it.

**Found by.** A tester of the emulated kernel.

**Cause.** Any descriptor's close gave up the locks on its file, and one opened with `O_PATH` has come to name the real file.

**Fix.** Such a descriptor's close leaves them.

**Test.** `RecordLocks.OnPrivateFilesHoldBetweenProcessesThroughCrashes`. The finder's script shows it on a mount.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** Compared nine ways to close or replace a descriptor with Linux, on a mount and in `/tmp`. Each kept or dropped the lock as Linux does.
