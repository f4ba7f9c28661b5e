# Whether a program was restarted depended on how its input had been kept

**How it showed.** A program that had read a short pipe was restarted, and paid its invoices again. One that had read a file of 300 MiB was never restarted.

**Found by.** An outside tester of the client libraries.

**Cause.** The policy asked whether the input was stored, and not whether it was a file.

**Fix.** The Spec says which it was. The command that feeds a large file stays while a restart may come, and then goes back to the file's start.

**Test.** `test_one_that_has_read_a_finished_pipe_is_not_restarted`, `test_a_file_that_is_too_large_to_store_is_fed_again`.

**Cost.** If that command is lost, the restarted program waits for `perdure feed`. A process that an earlier release started is judged as before.

**Failed attempts.** None.
