# `--workdir LINK/../data` names another folder than on Linux

**How it showed.** With `current` a link into a release, `run --workdir current/../data` read the files of `data` beside the link, and gave 0.

**Found by.** A tester of the fixes to paths.

**Cause.** `cli/processes/run_spec.cc` dropped `..` from the working folder as text.

**Fix.** A link of the host is followed before the dots after it. Within a `--mount`, whose links the command cannot see, dots are refused.

**Test.** `test_dots_after_a_link_in_a_working_folder_follow_that_link`, and `test_on_any_site_they_do_so_or_are_refused_within_a_mount`, which failed without the fix.

**Cost.** That refusal. On a site of several machines, the host's links are those of the command's machine.

**Failed attempts.** None.

**Second reader.** On a personal site, the script that showed it now passes. Other sites and mounts were not tried.
Another tried 23 folders and mounts on a site that is not personal. Dots within a mount were refused, also behind `//`, `/./` or a relative path, and plain folders and `/m/..` worked.
`/nope/../m` is accepted though `/nope` does not exist. If a mount's own path is a link on the host, `..` straight after it follows the host's link.
