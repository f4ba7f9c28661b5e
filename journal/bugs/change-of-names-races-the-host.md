# A change of names went astray if the host came between its commit and its system call

**How it showed.** A new file landed in the successor of its folder. A `rename` or `unlink` of a name that the host kept replacing gave `ENOENT`. And a new file was stale if its folder was moved before its first use.

**Found by.** An outside tester of pinned storage, by reading the code.

**Cause.** The change walked its path again after the commit, and demanded the same file at its end. A new file was not held open.

**Fix.** A change keeps the folders that its call found, and acts on whichever file has the name by then. If that is of another kind, the call is run again. A new file is held from its confirmation.

**Test.** The first three tests of `RacingHost`.

**Cost.** A few descriptors for each change of a batch.

**Failed attempts.** Rejected: always running the call again. A host that is quicker than a commit would starve it.
