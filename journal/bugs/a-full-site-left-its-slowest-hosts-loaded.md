# A full site left its slowest hosts loaded

**How it showed.** On 150 hosts, two lost 60% of their time for four minutes and kept work throughout. Checkpoints were late, and leases ended.

**Found by.** The lab at full size, and at 30 nodes.

**Cause.** A taker had to stay under a load of 0.75, and the median host was at 0.89. A quarantine waited for spare CPU time too.

**Fix.** [Shedding is relative](../shedding.md), and goes by stolen time and late checkpoints.

**Test.** `tests/coordinator/shedding_test.cc`, and `ASlowMachineIsQuarantinedThoughTheOthersAreBusy`.
