# Another process's mapping could kill a program in a burst of writes

**How it showed.** By reading. If a storage server stalled or restarted while one process was in a burst and another mapped that file with `MAP_SHARED`, the first was killed, and its buffered writes were lost.

**Found by.** Review. It was a known issue of release 0.4.0.

**Cause.** A new guard waits at most 2 s for a burst to end. A promised write that came later waited 2 s for the guard, and then failed with `ETXTBSY`, though it had already returned.

**Fix.** A promised write waits for as long as the guard lasts, as it does for a full disk. One that has run before is answered from its record at once.

**Test.** `AWriteThatHasReturnedWaitsForAsLongAsAGuardLasts`.

**Cost.** The writer waits until the other process unmaps the file or ends.

**Failed attempts.** None.
