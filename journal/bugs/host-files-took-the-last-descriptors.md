# Host files could take the last descriptors of a node

**How it showed.** By reading: past about 32,000 pinned files, each further one kept a descriptor, until the node had none for its logs and connections.

**Found by.** Reading. It was a known issue of release 0.4.0.

**Cause.** A process is refused more files once the pool is full. But each is assured of 64, and a restore was never refused.

**Fix.** The pool refuses a new file with `ENFILE` once it holds five eighths of the descriptors. A restore then waits, as in any shortage of them.

**Test.** `SealedFile.AFullPoolRefusesAnotherBeforeItTakesTheNodesLastDescriptors`.

**Cost.** None.

**Failed attempts.** None.
