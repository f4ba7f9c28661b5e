# `queue length --json` has no `set_aside` while that is 0

**How it showed.** A script that reads the field fails on a healthy queue. `queue ls --json` and the gateway always give it.

**Found by.** A tester of release 0.4.0.

**Cause.** `cli/clients/queue_commands.cc` adds the field only if it is above 0.

**Still open.** The fix is to drop that condition. But two older testers' scripts, and 15 lines of the end-to-end tests, compare the whole output with `{"waiting": 0, "taken": 0}`, as a user's script may too.
No output satisfies both kinds of script, so the output stays as 0.4.0 gave it until one of them is judged wrong.

**Test.** `queue-length-json-lacks-a-count`, which is expected to fail.
