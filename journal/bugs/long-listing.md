# `ps` of many processes aborted the node

**How it showed.** With 9,000 processes of a program with a long path, `ps` killed the node.

**Found by.** The review of release 0.1.0.

**Cause.** A reply was one message, and a link asserts that none is over 32 MiB.

**Fix.** Every reply goes through `remote/replies.cc`, which cuts a long one into parts. Past 256 MiB from one node, or 32 MiB for a command of release 0.1.0, it is an error for that caller.
The other invariants in `src/node` and `src/process/history` were read for paths from a command. The one found, a `run` with an ID that the shard still has, is closed with [late commands](late-commands.md).

**Test.** `LongReply`. It tests new code, so it was not seen to fail. A site of 9,000 processes failed before the fix, and passes.

**Cost.** A copy of each reply over 8 MiB. Not measured.

**Second reader.** Nobody has tried to break it.
