# Two command lines that release 0.4.0 took were refused

**How it showed.** Neither was released.

- After the site's upgrade, a repeated `run --name job -- ./worker` said that another program was running.
- `--mount` and `--grant` refused a name such as `2026: plans`.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** `argv[0]` [had become a whole path](python-left-its-virtual-environment.md), and was compared with the stored one. The [check for stray spaces](fleet-file-changed-what-was-typed.md) split at every `:` and `=`.

**Fix.** A stored short name matches the program's own path. A path through a link does not, since a Python that was started as `venv/bin/python` has other packages than it would get now. The check splits only where the option's parser does.

**Test.** `test_a_repeated_run_adopts_a_process_that_has_the_programs_short_name` and `test_a_name_may_have_a_space_beside_its_own_colon` in `tests/e2e/test_fleet_files.py`.

**Cost.** None.

**Failed attempts.** None.
