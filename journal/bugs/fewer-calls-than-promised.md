# A program could have 3,840 calls in flight, where 4,096 were promised

**How it showed.** The 3,841st start gave `EAGAIN`. `docs/programming.md` says 4,096. Release 0.1.0 has it too.

**Found by.** A reading of the clients' limits.

**Cause.** The 256 calls that are kept for files came out of the 4,096.

**Fix.** They come on top. Under the old emulation both limits are as they were, so that logs of 0.1.0 replay as recorded.

**Test.** `Overload.RefusesCallsWithNoEffectUntilResultsAreCollected` and `test_a_hog_is_refused_at_its_limit`, which expected 3,840.

**Cost.** Up to 256 more records for a process.

**Failed attempts.** None.

**Second reader.** A C program started exactly 4,096 enqueues, used a mount meanwhile, and after two crashes each had happened once.
