# A full role's login hangs beside another's commits

**Symptom.** A role was at its own `CONNECTION LIMIT`. Its next login was refused after 61 s, not at once, while another role committed each second under a file lock with a deferred trigger.
This is a regression of 6132fcb6.

**Found by.** A tester of the last fixes.

**Cause.** `Upstream::may_have_second_connections` counts for all roles and databases, and for 5 s after each.

**Not fixed in 0.3.1.** There was no time to try a fix before release 0.3.1. The tester suggests counting by role, and waiting only for second connections that were open when the login was refused.

**Fix.** The second connections went with [the commit barrier](../safe-reruns.md#commits-under-file-locks), so such a login is refused at once.

**Test.** `full-roles-login-hangs-beside-anothers-commits` in `tests/fixed_issues`.
