# Retention waited for a replay

**How it showed.** A process was paused while it waited for memory to replay its log, and kept all its output under `--keep-output 8KiB`. A parked process did too.

**Found by.** The developer who let such a process be paused.

**Cause.** A replay must find the streams as they were, since their size decides whether a write fails.

**Fix.** The base records the cuts, and they apply after the batches. The next life makes them at its resume, whose entry lists them, so each later replay makes them at the same place.

**Test.** `LoggedHistory.ACutWithNoLifeLeavesTheLogAloneAndReachesTheProgramAtItsResume`, `test_retention_applies_to_one_that_is_paused_with_a_log_and_holds_through_its_replays` and `process-paused-with-a-log-ignores-its-retention`.

**Cost.** Two new fields in the log. Bytes that were written since the last checkpoint are hidden at once, but take disk space until the next one.

**Failed attempts.** An expiry cannot be appended as an event, since a log may end inside a step. A first version kept a cut past the end of a stream that an accepted loss had shortened, and so dropped what was written there later. `ACutDoesNotTakeWhatIsWrittenAgainAfterAGap` showed that.
