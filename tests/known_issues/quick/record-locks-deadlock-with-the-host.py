#!/usr/bin/python3
"""A process and a program of the host take two record locks in opposite orders. Right: one gets
EDEADLK, as on Linux. CONTROL=1 runs both under Perdure."""

import subprocess
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, logs, perdure, put, python, reach,
                        start, until, verdict)

JOB = """
import fcntl
first, second = [open(path, "w") for path in sys.argv[1:]]
fcntl.lockf(first, fcntl.LOCK_EX)
hold()
fcntl.lockf(second, fcntl.LOCK_EX)
"""
perdure("up", *ONLY_STORAGE)
start("a", python(JOB, "one", "two"), *MOUNT)
reach("a")
if CONTROL:
    start("b", python(JOB, "two", "one"), *MOUNT)
    reach("b")
else:
    host = subprocess.Popen(python(JOB, "two", "one"), cwd=FILES, stdout=subprocess.PIPE)
    host.stdout.readline()
put("go")
is_found = until(
    lambda: "deadlock" in logs("a") or ("deadlock" in logs("b") if CONTROL else host.poll()), 10)
if not CONTROL:
    host.kill()
verdict(is_found, "one got EDEADLK" if is_found else "both still wait")
