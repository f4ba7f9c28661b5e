#!/usr/bin/python3
"""Two processes take record locks on two storage servers, in opposite orders. Right: one gets
EDEADLK, as on Linux. CONTROL=1 has both files on one server."""

from known_case import CONTROL, MOUNT, logs, perdure, put, python, reach, start, until, verdict

JOB = """
import fcntl
first, second = [open(path, "w") for path in sys.argv[1:]]
fcntl.lockf(first, fcntl.LOCK_EX)
hold()
fcntl.lockf(second, fcntl.LOCK_EX)
"""
perdure("up", "--pinned", "--storage", 2, "--queue", 0, "--ledger", 0)
paths = ["/m/one", "/m/two" if CONTROL else "/other/two"]
for name, order in ("a", paths), ("b", paths[::-1]):
    start(name, python(JOB, *order), *MOUNT, "--mount", "/other=storage-1")
    reach(name)
put("go")
is_found = until(lambda: "deadlock" in logs("a") + logs("b"), 10)
verdict(is_found, "one got EDEADLK" if is_found else "both still wait")
