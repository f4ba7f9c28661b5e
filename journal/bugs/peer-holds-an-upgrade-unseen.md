# A peer that did not read held a worker at its upgrade point, and nothing said so

**How it showed.** A worker had bytes unsent to a stalled peer. `upgrade` held it at its point for good, and `ps --stuck` said that nothing was stuck.

**Found by.** A tester of the operator's tools.

**Cause.** The diagnosis took every wait for a socket for the program's own choice.

**Fix.** A send that holds a program at its point is listed as stuck, with the advice to cancel.

**Test.** `test_a_program_that_a_peer_holds_at_its_upgrade_point_is_stuck`, which failed before.

**Cost.** None. The upgrade still waits, since to go on would drop those bytes.

**Failed attempts.** None.

**Second reader.** None yet.
