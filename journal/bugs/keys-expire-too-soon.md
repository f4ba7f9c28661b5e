# A step of the clock, an outage or a longer term let a job be paid twice

**How it showed.** A queue dropped a finished job's key before its term, so the client's repeat was a new job. It took a wall clock that was put right by two days, an outage longer than the term, or a `queue keep` that raised the term of a key which had finished already.

**Found by.** Two testers of release 0.4.0.

**Cause.** A key stored its end, as the wall time of its finishing plus the term of that day.

**Fix.** A key stores when it finished, in the volume's running time, and each sweep adds the queue's present term. [The design](../terms-of-keys.md) has the options, and how old keys are carried over. No other term erases a server's data: a transfer's key is kept for ever. The 2 s for which a new mapping waits for another process's burst of writes also went by the wall clock, and now go by running time.

**Test.** `QueueKeys.NoStepOfTheWallClockShortensOrLengthensATerm`, the three tests after it, and `AKeysTermCountsNoOutageAndFollowsTheQueuesOwnAcrossRestarts` in SQLite and Redis.

**Cost.** Queues have format 7. Its first start builds one index of the finished keys. An idle server with finished keys commits up to 32 times in a term.
