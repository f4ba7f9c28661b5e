# Bugs that the audit found

| Symptom | Cause | Test |
|---|---|---|
| `perdure pause` and `perdure checkpoint` succeed on a process that is resuming, but its next life starts from the checkpoint before. Nothing is lost, as the log holds the rest. | A process that was not live was taken to have nothing to save. Both now wait for its replay. | `test_a_process_that_is_resuming_still_gets_the_checkpoint_that_was_asked_for` |
