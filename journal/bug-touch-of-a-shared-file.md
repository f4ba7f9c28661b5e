# `touch` of another user's writable file is refused (open)

**How it showed.** On a site that is not root's, `touch` of a mounted file that another user owns and lets all write to fails with `EPERM`. Linux allows it.

**Found by.** A tester of the operator's tools.

**Cause.** `time_to_set` turns `UTIME_NOW` into a given time, and only a file's owner may set one of those.

**Fix.** None yet. `PERDURE_OP_SET_TIMES` and its intent would have to say "now". The server then no longer knows the time beforehand, and `authorship.cc` relies on
that to tell its own change from another program's after a crash.

**Test.** `tests/known_issues/touch-of-a-shared-file-is-refused.sh` exits with 1.

**Cost.** None.

**Failed attempts.** None was made.

**Second reader.** None yet.
