# An upgrade forgot a signal whose handler had only set a flag

**How it showed.** An idle worker handled SIGTERM, and was upgraded in the same `take`. The new program never stopped.

**Found by.** An outside tester of the client libraries.

**Cause.** A wait in `take` counted as the point, whatever signal had come since.

**Fix.** An operator's signal that is not ignored ends that. It does so in a replay too, which it did not.

**Test.** `test_an_idle_worker_that_has_handled_a_signal_must_reach_its_point_again`.

**Cost.** Such a worker is upgraded only once its `take` ends. One that looks at its flag only after its point can still miss a signal that came before.

**Failed attempts.** None.

**Second reader.** SIGSTOP and SIGCONT ended the point too, though the program never saw them. They now need a handler (`test_an_idle_worker_that_was_stopped_and_continued`, which failed before).
