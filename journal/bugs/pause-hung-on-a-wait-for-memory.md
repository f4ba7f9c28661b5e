# A process that waited for memory could not be paused

**How it showed.** After a crash, a process waited for memory to replay its log. `perdure pause` of it never ended.

**Found by.** A tester of release 0.4.0.

**Cause.** A pause of a process that has a log to replay waited for that replay, so as to stop at a checkpoint.

**Fix.** A process whose claim for memory is refused is paused with its log.

**Test.** `test_one_that_waits_for_memory_to_replay_its_log_can_be_paused` and `process-that-waits-for-memory-cannot-be-paused`.

**Cost.** Its output and journals could not be trimmed until it had been resumed, which [a later fix](retention-waited-for-a-replay.md) mended.

**Failed attempts.** None.
