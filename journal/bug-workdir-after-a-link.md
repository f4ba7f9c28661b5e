# `--workdir LINK/../data` names another folder than on Linux

**How it showed.** With `current` a link into a release, `run --workdir current/../data` read the files of `data` beside the link, and gave 0.

**Found by.** A tester of the fixes to paths.

**Cause.** `cli/processes/run_spec.cc` dropped `..` from the working folder as text.

**Fix.** On a personal site, a link is followed before the dots after it. On any other the command cannot see the program's tree, and still drops them as text.
`env -C FOLDER` inside the process is right there.

**Test.** `test_dots_after_a_link_in_a_working_folder_follow_that_link`. What is still open has `tests/known_issues/workdir-after-link-on-a-mount.sh`.

**Cost.** None.

**Failed attempts.** None.

**Second reader.** None yet.
