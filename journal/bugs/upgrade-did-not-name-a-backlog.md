# An upgrade that waited behind a pool's pipe did not say so

**How it showed.** The command said only that no upgrade point had been reached, though the program had been at one all along.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** Nothing told the command where the old program stood.

**Fix.** The command and `ps` name what the program waits for at its point, with the bytes that its children have yet to read.

**Test.** `test_a_late_upgrade_says_what_the_program_waited_for_at_its_point`.

**Cost.** None.

**Failed attempts.** The wait itself stays, and `pool-imap-holds-up-an-upgrade` still fails. The pool's feeder is held already. The tasks that it has written are in the pipe, and to drop them would lose work.
