# A server's lease stood still while its machine was suspended

**How it showed.** By reading: a replaced server could answer reads from old data for 250 ms after it woke. No run has shown it.

**Found by.** A reader of the code.

**Cause.** The lease ran on the monotonic clock alone.

**Fix.** Whatever the wall clock gains on the monotonic one counts too. If a freeze stops both, no clock can show it.

**Test.** `OwnerLink.ALeaseRunsOutWhileOnlyTheWallClockRuns`.

**Cost.** One or two more reads of a clock for each batch.

**Failed attempts.** None.
