# A paused process kept what its retention no longer allowed

**How it showed.** `perdure retain --keep-output` gave 0 for a paused process, and dropped nothing.

**Found by.** A tester of release 0.4.0.

**Cause.** A timer that rang while the pause's checkpoint was being written was logged behind it. The streams of a process that has a log to replay cannot be trimmed.

**Fix.** Nothing is logged behind the checkpoint of a life that is held. An answer that comes then is asked for again at the resume, as after a crash.
The script then failed in its fifth pause, with 28 KB kept under a limit of 8 KiB. The stub gathers up to 20 KiB of writes into one entry, and retention could cut only between entries. It now also cuts inside them.

**Test.** `test_limits_apply_in_a_pause_whose_checkpoint_was_written_while_timers_rang`, `Retention.CutsBetweenWritesThatTheStubHasGathered` and `paused-process-ignores-its-retention`.

**Cost.** None. A process that an earlier release has paused in this way needs a resume and another pause.

**Failed attempts.** None.
