# A node of 0.1.0 dropped fresh journal writes during an upgrade of the site

**How it showed.** An idle site's first rack was upgraded, a job wrote a line that was to be kept for 30 s, and its node crashed. The
line was gone after 4 s.

**Found by.** A tester of the operator's tools.

**Cause.** The new owner dated the line by a clock that went on from the shard's latest append. The old one judged that date by the
wall clock.

**Fix.** While a node knows of a peer that runs 0.1.0, it sets a shard's clock to the wall clock at least as it takes the shard.

**Test.** `ReplacedMachine.IsKnownToRunTheFirstReleaseUntilItIsUpgraded` covers the knowing. The loss itself was shown, and shown gone,
with the real 0.1.0, which no test of the project runs.

**Cost.** Until the last node is upgraded, a wrong wall clock can drop entries, as the old nodes would anyway.

**Failed attempts.** None. To go by the wall clock for every log of 0.1.0 was set aside: a wrong clock at the first start would drop entries.

**Second reader.** Read only, and saw no fault.
