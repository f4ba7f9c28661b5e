# A full XFS disk tore a write over cloned blocks

**How it showed.** A file shared most of its blocks with a clone. An overwrite of 1 MiB changed only its start, and gave `EIO`.

**Found by.** A reading of the code.

**Cause.** Room was reserved only for holes, but XFS needs new blocks for shared ones too.

**Fix.** They are unshared first, so the write gives `ENOSPC` and has no effect.

**Test.** `StorageTest.AWriteOverSharedBlocksThatOnlyPartlyFitsHasNoEffect`, which failed without the fix.

**Cost.** One more system call for each overwrite of several blocks, and on XFS a copy of those that are shared. Not timed. Btrfs and ZFS have no such call, so there a write of several blocks needs twice its size and 1 MiB to be free (`AnOverwriteOnBtrfsThatOnlyPartlyFitsHasNoEffect`). That takes one more system call on every file system.

**Failed attempts.** The first test cloned the whole file, and passed: XFS reserves for one extent at once.
