# A private name was freed before its removal was committed

**How it showed.** By reading. A crash could take a process back to where it had a name in `/tmp` that another program had since taken.

**Found by.** A tester of release 0.4.0.

**Cause.** `query_unreserve` ran at once, like a read, though others can see its effect.

**Fix.** It waits for the log's commit, as a write does.

**Test.** `test_a_name_stays_reserved_until_no_crash_can_undo_its_removal`.

**Cost.** On a personal site, making and removing a temporary file took 0.8 to 1.0 ms, against 0.3 to 0.4 ms, in three runs each on a busy machine. A disk with slower syncs costs more.

**Failed attempts.** None.
