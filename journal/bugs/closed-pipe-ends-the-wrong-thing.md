# A closed pipe killed a job that was only looked at, and did not end a `run`

**How it showed.** `perdure resume plan | head -1` killed a silent solver with SIGPIPE. `perdure run -- python3 talker.py | head -1` never ended.

**Found by.** An outside tester of the client libraries.

**Cause.** Every command in the foreground sent SIGPIPE at a failed write, and then waited for the process to end.

**Fix.** Only the `run` that started the process sends it. Any other command just ends, and so does that one if the process outlives the signal by 3 s. They give 141, and say that the process runs on.

**Test.** `test_to_stop_looking_at_old_output_sends_no_signal`, `test_run_ends_at_a_closed_pipe_though_its_program_ignores_that`.

**Cost.** A program that ignores SIGPIPE still gets no `EPIPE`.

**Failed attempts.** None.
