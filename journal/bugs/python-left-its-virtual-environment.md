# Python left its virtual environment

**How it showed.** `command = ["venv/bin/python", ...]`, or a bare `python3` in an active environment, ran with the system's packages and gave no warning. `run` on a site did the same.

**Found by.** A tester of release 0.4.0.

**Cause.** The command found the program by its own folder and `PATH`, and passed `argv[0]` as typed. Python searches from that again, in the process's folder and `PATH`.

**Fix.** `run`, `apply` and `upgrade` repeat the search in the process's surroundings. If it leads to another folder, `argv[0]` becomes the path that was found, with its links kept.
Always passing the whole path would have changed `$0` and the messages of every installed program.

**Test.** `test_python_stays_in_its_virtual_environment` in `tests/e2e/test_fleet_files.py`, and `python-leaves-its-virtual-environment`.

**Cost.** A fleet whose program has a relative name gets one new revision at its first `apply` under this release.

**Failed attempts.** None.
