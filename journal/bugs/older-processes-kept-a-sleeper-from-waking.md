# Older processes kept a sleeper from waking

**How it showed.** A sleeper could not wake while older processes that were never idle held its memory. An evicted process waited in the same way.

**Found by.** Reading, when sleep was built. It was a known issue of release 0.4.0.

**Cause.** Only younger processes were stopped for a waiter.

**Fix.** A process that has run for 5 minutes [stops for one that has waited as long](../one-line-for-memory.md), whatever their ages.

**Test.** `Sleepers.AnOlderProcessThatNeverSleepsMakesWayToo` and `MemoryModel`.

**Cost.** On a node that stays overfull, any process may be stopped now and then.

**Failed attempts.** None.
