# A part refused to start while a child of its last run still shared the lock

**How it showed.** Only in a test that was written for it: `lock_folder` said "already running" of a holder that had ended.

**Found by.** Reading, after the same mistake in another fix.

**Cause.** The loop that waits for such a child compared a `Result<optional>` with an empty `optional`. That takes the `Result` for a value, so the two always differed.

**Fix.** It asks the `Result` and then its value.

**Test.** `PartFolder.IsTakenOnceTheChildOfAnEndedHolderHasLetGo`, which failed without the fix.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** Read the change. Twelve rounds of three `up` commands at once, each just after a `down`, refused nothing, nor did restarts after
kills under load. No child was made to hold the lock.
