# A shared mapping missed writes in its last page, and under `share/`

**How it showed.** A mapping of 100 bytes missed a write at byte 200. One of `share/table`, beside the program's `bin/`, missed its own process's write.

**Found by.** An outside tester of the rights.

**Cause.** The guard ended at the length that was asked for. And the exception for installed software applied to mounts too.

**Fix.** The guard reaches the end of the page or of the file. The exception is only for the host's files.

**Test.** `SharedMapping.IsGuardedToTheEndOfItsLastPageOrOfItsFile` and `OfAMountedFileIsNeverTakenForInstalledSoftware`, which fail under the old emulation.

**Cost.** One more call for a shared mapping that ends within a page.

**Failed attempts.** None.
