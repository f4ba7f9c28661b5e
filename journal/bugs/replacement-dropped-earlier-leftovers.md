# A replacement after a success dropped the files of failed runs

**How it showed.** A run failed and left a file, and its restart succeeded. `run --replace` then gave 0 and dropped that file, without `--drop-leftovers`.

**Found by.** A tester of release 0.4.0.

**Cause.** The files of a program that has succeeded are not passed on, so that they cannot pass for its replacement's. That rule dropped those of all earlier programs with them.

**Fix.** Only the successful program's own files are dropped. The rest are passed on, or the command refuses for lack of room.

**Test.** `test_a_replacement_of_a_success_drops_only_that_programs_own` and `replace-after-a-success-drops-earlier-leftovers`. `test_a_replacement_keeps_those_of_a_process_that_it_ends` expected the loss, and now expects the files.

**Cost.** None.

**Failed attempts.** None.
