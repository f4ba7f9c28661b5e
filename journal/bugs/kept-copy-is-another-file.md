# An open file that lost its name missed the host's writes

**How it showed.** In a root on another file system, a collector renamed a new spool over the one that it had open, and never saw what the host then appended. Its lock excluded nobody. With no room beside the server, such a file was stale after a restart. And a plain kill cost a holder that had read one its lock.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** The server copied the file into its own folder, unless the root was the larger disk, and moved the handles to the copy.

**Fix.** It links the file into `.perdure-kept` at the top of its own disk, below the root too. It copies only where it cannot do that, or from a tmpfs while nobody has the file open, since that copy outlasts a reboot. Sights follow a copy at once.

**Test.** `UnlinkedOnAnotherDisk.StaysOneWithWhatTheHostHasOpenEvenBelowTheRoot`.

**Cost.** Four syncs at such a removal, in place of a copy. A disk whose top the server may not write to still gets copies.

**Failed attempts.** None.
