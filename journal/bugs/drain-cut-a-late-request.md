# A drain cut a request that was sent while a neighbour was saved

**How it showed.** A client's request to an outside server was reset by a drain, which should wait up to 15 s for it. Its shard also had a solver with a large heap.

**Found by.** A tester of the planned moves.

**Cause.** The move waited for outside requests once, before it stopped the solver at a checkpoint. The client ran on for the seconds that this took, and sent another.

**Fix.** A process that has connected to an outside server now halts when the first of its neighbours stops. If one connects for the first time after that, the move waits again, within the same 15 s.

**Test.** `drain-cuts-a-late-request`.

**Cost.** Such a client pauses for as long as its saved neighbour does.

**Failed attempts.** [Only waiting again](../following-moves.md) kept the saved processes still for 7 s.
