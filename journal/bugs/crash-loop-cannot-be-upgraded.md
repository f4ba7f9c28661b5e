# A release in a crash loop could not be rolled back

**How it showed.** A release passed its watch on an idle fleet, and then failed on every job. `upgrade` back to the good release said "0 upgraded, 3 paused or parked".

**Found by.** A trial of the product as a new user.

**Cause.** The pause before a restart is the state `paused`, and an upgrade was only asked of a running process. A request that did reach one between two failures was dropped with the program, and the command took that for another command's doing.

**Fix.** A process in that pause has yet to run, so it counts as being at an upgrade point. The usual trial and watch follow. The command asks again if the old program was restarted before its point.

**Tests.** `test_an_upgrade_replaces_a_program_that_is_in_a_crash_loop` and `test_an_upgrade_is_asked_for_again_if_the_old_program_fails_before_its_point`. Both failed before.

**Cost.** If that upgrade is undone, the old program starts without the rest of its pause.
