# A new program met its predecessor's lease

**How it showed.** The node's disk stalled for 3 s in an upgrade. The new program was refused its own lease, and exited.

**Found by.** The review of release 0.1.0.

**Cause.** Its calls waited for the old process's farewell for one second only, and after `--replace` not at all.

**Fix.** A shard notes which servers have yet to answer the farewell of any process of a name (`history/farewells.h`). The next process's calls to such a server
stay at its gate until it has. Calls to other servers go ahead.

**Test.** `AHeldRouteLetsNothingOutUntilEachHoldIsReleased`, which tests new code. The race itself needs a frozen disk. It was seen to fail before the fix and to pass after, but is not in the suite.

**Cost.** A look-up in a map that is nearly always empty, for each call. Not measured.

**Second reader.** For 70 s three names were replaced 142 times on four nodes, while nodes and the ledger were killed or
frozen 15 times. Each program asked for its predecessor's lease, and none was refused. A successor's calls also went
ahead after a rebind of the server that owed an answer.
