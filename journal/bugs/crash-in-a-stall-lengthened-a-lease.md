# A crash in a stall lengthened a lease

**How it showed.** A program took a lease of 20 s and never renewed it. The ledger's disk hung for 21 s, and the ledger was then killed and started again. A rival was told that the lease was held.
[The first run at 300 nodes](../runs/three-hundred-nodes.md) may have shown the same, with shards that committed nothing for 11 to 14 s before the power was cut.

**Found by.** The lab's checker, and then the script `crash-in-a-stall-lengthens-a-lease`.

**Cause.** A term counts the server's running time, and only the server's own disk or shard knew that time.

**Fix.** A server that has saved no running time for a second tells the name service twice a second how long it has run, and which renewals wait. Its successor takes that time off the terms: see [the design](../testaments.md).

**Test.** `CrashInAStall`, `Names.ATestamentOutlastsTheSitesPowerAndReachesOnlyTheNextIncarnation`, `models/lease_testament.pml`, and that script.

**Cost.** A server with leases has one more timer, which goes off about once a second. In a stall it sends two messages a second to each of two replicas, with about 50 bytes for each waiting renewal. `names.register` and `names.peer` are at version 3.

**Failed attempts.** None was built. The design lists those that failed on paper.
