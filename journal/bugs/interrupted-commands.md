# An interrupted restore, rebind or conversion was not finished by a repeat

**How it showed.** After a killed `restore`, the repeat was refused and `up` founded an empty site. A repeated `server rebind` left a replicated
server pinned, with no word. After a killed `server replicate`, `up` called the only copy old, and on a disk of its own every repeat failed with
`EEXIST`.

**Found by.** Outside testers of the operator's commands and of failover.

**Cause.** Each command made several changes, and the repeat and `up` guessed from what they found.

**Fix.** Each saves its intent first and removes it last (`site/intent.h`). Nothing that it works on starts meanwhile. A conversion no longer renames
the server's folder, which holds the intent and the lock: it moves the data out, and a repeat first moves it back.

**Test.** `test_killed_commands.py` and `test_a_restore_that_is_killed_starts_nothing_until_a_repeat` kill each command at each rename and sync of its
main thread.
The first kills at syncs only with `PERDURE_KILL_AT`, since that takes several minutes.

**Cost.** A few more syncs. A `files/` that is a mount point stays where it is.

**Failed attempts.** None.
