# A rollout dropped the limits that a command had set

**How it showed.** `retain --keep-journals all` had lifted a file's limit for one member. A revision that changed only a variable put the limit back, and 89 of 100 confirmed journal writes were dropped.

**Found by.** A tester of release 0.4.0.

**Cause.** Limits passed to the next program only if it had the same release. A member that was removed and replaced lost them too.

**Fix.** They belong to the name. Any limit that differs from the one which the program's own specification states is a command's, and passes on. That needs no new field, so it holds for stored processes.
The other choice was to let a revision that changes that very limit win. But a file that went from 4 to 8 KiB would then still have cut a journal that an operator had asked to keep whole.

**Test.** `test_the_limits_that_commands_have_set_outlast_every_release`, and `rollout-drops-retained-journals`.

**Cost.** A revision cannot change a limit that a command has set on a member. A command that sets the file's own value leaves no mark.

**Failed attempts.** None.
