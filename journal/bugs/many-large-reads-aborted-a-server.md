# Many large reads aborted a pinned server

**How it showed.** A program's 64 threads each read 1 MiB while other programs wrote to the same server. The server ended with a broken invariant: a message was over the network's limit of 32 MiB.

**Found by.** An outside tester of release 0.3.1.

**Cause.** A batch stops at 1 MiB, but the reads that pass a syncing batch had no limit. And all answers that were ready for one connection went into one message.

**Fix.** Those reads stop at 1 MiB too, and the rest wait for a batch. A message takes no further answer once it has 4 MiB. That also covers answers that have waited for a replicated server's shard.

**Tests.** `Turns.TheReadsBesideASyncAreBoundedAsABatchIs` and `FrontTest.ManyLargeAnswersTakeSeveralMessages`, which both failed without it.
