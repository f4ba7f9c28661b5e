# One failure of an upgrade was told in two ways

**How it showed.** The audit (seed 12084, commit `b796cd4`, on a very busy host) gave up on `progress`. It repeats an upgrade until it is told that "the new program exited",
and was told 363 times that "the new program failed: its first process had ended with status 5".

**Found by.** The audit.

**Cause.** The words depended on whether the whole job had ended by the time that the upgrade was judged. Both were true.

**Fix.** Both cases say "the new program exited with status 5". The audit is unchanged.

**Test.** `test_a_late_failure_is_told_in_the_same_words_while_the_job_has_yet_to_end` failed before the fix.

**Cost.** None.

**Second reader.** A late `exit 3` was told in the same words with and without a child that outlived it. There were two differences, and all begin as the audit expects.
A late `SIGSEGV` gives "status 139", and adds "(SIGSEGV)" only with no such child. An `exit 3` before any change, with such a child, gave
"exited with status 137 (its first process had ended with status 3), so the old one carries on". That now says status 3 (`test_a_program_fails_its_watch_though_a_helper`).
