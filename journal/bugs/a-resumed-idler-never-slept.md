# A resumed idle process never fell asleep

**How it showed.** Six of 133 planners had been stopped and resumed while they waited for a message. They still held all their memory five minutes later, when the others had long been asleep.

**Cause.** Only a process of 8 MiB or more sleeps, and a process was weighed only after it had run. One that is restored into a wait with nothing to replay does not run.

**Fix.** A process whose checkpoint says that it is that large is weighed after its restore.

**Test.** `test_one_that_is_resumed_before_it_slept_falls_asleep_without_running` in `tests/e2e/test_sleep.py`.
