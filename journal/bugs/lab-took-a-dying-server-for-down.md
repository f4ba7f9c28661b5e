# The lab took a server that was slow to die for one that was down

**Found by.** A developer, in the record of [an hour of random faults](../runs/long-runs-after-0.3.0.md).

**How it showed.** P12 had 1,416 reports of calls that waited over 7 s for a server that was down, and never timed out. All came from one `restart_servers`, which took 12.4 s.

**Cause.** The lab counted a server as down from its `SIGKILL`. Of 25 victims, only three kept calls waiting that long. All three ran on node 2, which did not see them end, and reported them silent 5 s later.
Four servers there that were no victims kept calls waiting as long, and three shards' copies there went unflushed for 10 s. So that machine's disk had probably stalled, though no stall was injected, and a process cannot end during a sync.
Callers wait up to 30 s for a replicated server that is silent, [as documented](../../docs/design/calls.md).

**Fix.** The record has the time from each replicated server's kill to its exit. P12 counts it as down from that exit, or from 30 s after the kill if that is sooner. Other servers are judged as before. A second developer read the change.

**Test.** `Properties.AReplicatedServerThatIsSlowToDieIsSilentForThirtySecondsAtMost`. The old record lacks those times, so it cannot be checked again.

**Cost.** None.
