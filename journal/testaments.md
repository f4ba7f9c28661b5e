# Who knows how long a stalled server ran

**The problem.** A server that cannot save gives its unsaved running time back to every lease when it crashes. [To charge that time blindly](notices-of-renewals.md#a-crash-in-a-stall) ends the leases whose renewals waited in the same stall.
So a witness must keep both the time and the renewals, and it must not share the server's disk or shard.

| Witness | Verdict |
|---|---|
| The volume's shard | For a replicated server it is the very thing that has stalled |
| A file in memory, on the server's machine | It is lost with the power, and a failover goes to another machine |
| The callers | The server would have to tell every node twice a second, and none need call the successor before a rival does |
| The successor waits for holders to speak up, and then charges the rest | That wait is itself a lengthening, and after a site's restart the holders take seconds |
| **The name service** | **Chosen.** The server already reports to two replicas twice a second. They pass progress on to each other, save it, and admit the successor before any node hears of it |

**The rules** (`kit/core/testament.h`, `Leases::charge`, `models/lease_testament.pml`).

- The **testament** has the running time, and for each noticed renewal when it was made and last heard of. The server's loop makes it, since the engine may be the one that hangs. It first reads its sockets once more.
- Only the next incarnation uses it, once, and only on ordinary leases that it has not touched yet. The volume's clock does not move, since keys that were made since the start would age with it.
- The successor subtracts its own running time first. The old server may have run on behind a partition, and a moment that counted twice would end a lease while its holder still trusted it.
- A listed renewal that was made within the term gives the lease a term from when it was last heard of. If it has run already, or its life is fenced, it can only cancel the charge.

**What stays.** A crash still gives back the time since the last testament that arrived. That is up to a second, or a second more if only a third replica admits the successor. It gives back the whole stall in these cases:

- No replica of the name service heard the server, or none admits its successor. If all disks hang and all machines then lose power, no witness is possible.
- The server's own loop hung or had no core.
- Over 4,096 renewals waited.
- The successor crashed too, before it had saved anything more.

In each case the lease lasts longer, and its token still fences.

## The checks

The joined simulation used to check no upper bound on a term, since it did not watch its servers' ports. It now has the same rule as the simulation of calls, and the switch is gone.
Neither demands that a stall is charged. `CrashInAStall` and the model do.
