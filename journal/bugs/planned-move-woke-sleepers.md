# A planned move woke sleeping processes

**How it showed.** A node of sleepers was drained. Each claimed its whole memory on its heir, which stopped working processes to make room, and so reset their connections.

**Found by.** A tester of release 0.4.0.

**Cause.** A move took a last checkpoint of every process, and a new checkpoint no longer says that the process sleeps.

**Fix.** [A move now ends the log with a mark](../following-moves.md), and a mark leaves the process asleep.

**Test.** `drained-sleepers-evict-a-working-process`, and `AProcessIsAsleepUntilItLogsAnythingButAResumeOrAMark`.

**Cost.** None.

**Failed attempts.** None.

**What stays.** `perdure down` and `pause` still take that checkpoint. So does a drain to a heir that lacks the memory even for the sleeper, or that cannot catch up.
