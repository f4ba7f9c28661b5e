# A fleet's file reached the program changed

**How it showed.** In three ways, none with a message.

- `count` or `memory`, added below a last table `[env]`, became variables.
- `env = ["REGION = north"]` set `"REGION "`. Mounts and grants kept such spaces too.
- `1e2`, `0o644` and `+4930123` reached the program as `100`, `420` and `4930123`.

**Found by.** Two testers of release 0.4.0.

**Cause.** `[env]` took any key, nothing looked at the ends of names, and the check of numbers compared only the lengths of decimals.

**Fix.** Each is refused with its line. A key of the file counts as a variable only in capitals, or in the list form. A number in `command`, `[env]`, `name`, `workdir` or `bundle` must print as the characters that were typed.
Passing the typed characters on instead would have changed in silence what a working file of 0.4.0 gives its program.

**Test.** The first two tests of `tests/e2e/test_fleet_files.py`, `settings-below-env-become-variables` and `spaces-round-equals-rename-a-variable`.

**Cost.** A file that relied on one of these needs an edit.

**Failed attempts.** None.
