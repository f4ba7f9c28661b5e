# A planned restart woke every sleeper

**How it showed.** After `down` and `up`, all of 24 sleepers came back awake, 19 to 22 waited for memory, and 8 to 11 were evicted. A pause did the same.

**Found by.** A tester of release 0.4.0.

**Cause.** A sleep was noted on the last checkpoint, and each stop takes a new one, which lacked the note.

**Fix.** Every checkpoint of a sleeper says that it sleeps.

**Test.** `test_a_pause_and_a_planned_restart_leave_it_asleep` and `planned-restart-wakes-every-sleeper`.

**Cost.** None.

**Failed attempts.** None.
