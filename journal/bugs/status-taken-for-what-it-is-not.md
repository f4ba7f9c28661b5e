# A status was taken for a signal, or Perdure's complaint for the program's failure

**How it showed.** A job that exited with 0 got 74 for bytes that a crash had cut, was restarted, and paid twice. A script that exited with 137 lost its leftovers. Programs that exited with 129, 130 or 141 were never restarted.

**Found by.** Outside testers of the clients and of real programs.

**Cause.** One number stood for the program's status, its signal and Perdure's complaint.

**Fix.** An ending also records the signal, and whether the program itself gave 0. A status of 128 + N counts as signal N only if an operator has sent that, as with Java's 143. Endings of earlier releases are read as before.

**Test.** `test_a_success_is_not_run_again_for_what_perdure_could_not_keep`, `test_a_status_that_only_looks_like_a_signal_is_a_failure`, `test_one_that_exits_with_137_by_itself_keeps_its_leftovers`.

**Cost.** Two more fields in the last record.

**Failed attempts.** None.
