# Scaling to 0 applied a revision's lower limits

**How it showed.** A revision set `keep_journals = "1KiB"` with a watch of 120 s. Seconds into the watch, `fleet scale 0` cut the canary's journal to 4 of 101 writes, before the operator could undo the revision.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** A rollout with no members succeeds, which proves its release. [The earlier limits](undo-cut-a-canarys-journal.md) were dropped for every member of a proven release, also one that had been stopped in its watch.

**Fix.** A member of a proven release keeps its earlier limits until it has itself run for the watch, or has finished (`fleet::is_timed`). The rollout does not wait for that.

**Test.** `test_a_scale_to_zero_does_not_pass_for_the_watch_of_lower_limits`, and the script `scale-to-zero-cuts-a-canarys-journal`.

**Cost.** A member that is started under a proven release gets its lower limits one watch later. One that never runs for so long keeps the earlier ones.

**Failed attempts.** None.
