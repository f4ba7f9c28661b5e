# Memory that an image's processes share

**Problem.** Each address space is a host process with only private memory, so `fork` was refused
while anonymous `MAP_SHARED` memory was mapped, and so was a shared mapping of a file. Python's
`multiprocessing` maps a file in `/dev/shm` for every lock, and Java maps one in `/tmp` at start-up.

**Options.** Only the third was built; the first two were dropped on paper.

1. *Copy at each change of process.* Only one thread runs at a time, so copying would be coherent, and
   the seccomp filter would not change. But finding the changed pages costs the size of the mapping at
   every switch, since the written bits belong to checkpoints. And two mappings of one file in one
   process would disagree between traps, which is a silent wrong answer.
2. *A memfd for each file.* Truncating it makes the node's own reads fault, which counts as a lost
   address space, for ever. And each lock would cost the node a descriptor.
3. *One sparse memfd for each image*, of a fixed size, with a 64 GiB window for each file. No access can
   fault, it costs one descriptor, and a futex's key is its offset. `PageStore` saves it as if it were
   an address space.

**What it costs.** The filter now allows `MAP_SHARED`. That is safe only because pinned files are sealed.
A checkpoint hashes all shared pages, since the writes of several processes are not tracked. A store past
the end of the file succeeds, where Linux raises `SIGBUS`.

**A wrong guess.** I took the robust-mutex code to be ready. It skipped a dying process's list unless
another process had the same address space, so a mutex in shared memory stayed locked.
