# An undone upgrade left the old program no room

**How it showed.** A new program printed errors until `--disk` was full, and failed. The old one carried on, paid for a job, and died at its journal write.

**Found by.** An outside tester of the client libraries.

**Cause.** The old program takes over the output of the trial.

**Fix.** A new program starts with half of the room that is left. Its first change, or the end of its watch, gives it the rest.

**Test.** `test_a_new_program_that_fills_its_output_leaves_the_old_one_some_room`. `test_a_new_program_has_all_the_room` is for the other side.

**Cost.** Each such failure halves the room. To drop the output instead would take back what has been shown.

**Failed attempts.** None.
