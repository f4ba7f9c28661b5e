# A new program met its predecessor's lease

**How it showed.** The node's disk stalled for 3 s in an upgrade. The new program was refused its own lease, and exited.

**Cause.** Its calls waited for the old process's farewell for one second only, and after `--replace` not at all.

**Fix.** A shard notes which servers have yet to answer the farewell of any process of a name (`history/farewells.h`). The next process's calls to such a server
stay at its gate until it has. Calls to other servers go ahead.

**Test.** `AHeldRouteLetsNothingOutUntilItIsReleased`, which tests new code. The race itself needs a frozen disk. It was seen to fail before the fix and to pass after, but is not in the suite.

**Cost.** A look-up in a map that is nearly always empty, for each call. Not measured.

**Second reader.** Nobody has tried to break it.
