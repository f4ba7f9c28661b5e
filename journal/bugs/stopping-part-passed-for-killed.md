# A part that was stopping passed for a killed one

**How it showed.** `test_status_and_the_next_start_tell_of_a_kill_but_not_of_a_stop` failed once on a busy machine. `status` said that a part had been killed, though every log ended with an orderly stop.

**Cause.** A part frees its folder's lock as it unwinds, and recorded how it ended only at its exit. In between, it had no lock and no ending.

**Fix.** It records an orderly ending just before it frees the lock. Its exit still overwrites that with a failure.

**Test.** `test_a_part_records_an_orderly_ending_before_it_frees_its_lock` has `strace` kill a stopping part at the very `close` that frees its lock. Without the fix it fails for each of its four kinds of part.

**Not chosen.** Asking whether the recorded process still lives would hide a real kill for as long as its threads take to end.
