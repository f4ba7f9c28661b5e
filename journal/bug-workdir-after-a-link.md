# `--workdir LINK/../data` names another folder than on Linux

**How it showed.** With `current` a link into a release, `run --workdir current/../data` read the files of `data` beside the link, and gave 0.

**Found by.** A tester of the fixes to paths.

**Cause.** `cli/processes/run_spec.cc` drops `..` from the working folder as text.

**Fix.** None yet. Resolving the dots where the path is the host's, or refusing them after a link, should do. `env -C FOLDER` inside the process is right.

**Test.** `tests/known_issues/workdir-after-link-is-another-folder.sh`.

**Cost.** None.

**Failed attempts.** None was made.

**Second reader.** None yet.
