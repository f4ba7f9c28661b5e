# A new program's temporary file kept its upgrade from being undone

**How it showed.** On a personal site, a new program called `mkstemp` and failed. The upgrade said "too late to go back", and the old program was gone.

**Found by.** An outside tester of the clients.

**Cause.** An exit moves leftovers to the host through a mount, and that was the program's first change.

**Fix.** A program that fails on trial does not move them. As on any other site they are dropped with it, and the failure now says so.

**Test.** `test_a_new_programs_own_do_not_keep_its_upgrade_from_being_undone`.

**Cost.** One log entry at the failure of a program that an upgrade started.
