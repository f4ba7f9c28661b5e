# A repeated unlock ended a process that had lost nothing

**How it showed.** A program ended a child that was reading an SQLite database, and was itself ended with "it lost a file lock". So was one whose threads took `lockf` on one file. Neither had a term, and no fault had struck.

**Found by.** A reading of the check at a release, before any release had it.

**Cause.** An unlock that found nothing to release counted as a loss. But the server may have run an earlier unlock, whose thread had died or had yet to read the answer.

**Fix.** An unlock carries the token of its locks, and only a refusal of that token is a loss.

**Tests.** `test_a_child_that_is_killed_while_it_unlocks_is_no_loss`, which failed before.
