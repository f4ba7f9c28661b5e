# A new program waited for an input that had ended

**How it showed.** A worker read an empty pipe to its end. After an upgrade, the new program waited for good for the same input.

**Found by.** An outside tester of the client libraries.

**Cause.** Only a restart passed on that the feeder had gone.

**Fix.** Restarts and upgrades share that step.

**Test.** `test_an_input_that_had_ended_has_ended_for_the_new_program_too`.

**Cost.** None.

**Failed attempts.** None.
