#!/usr/bin/python3
"""A program has loaded a module's bytecode. In an outage the source gets another time, as `pip`
gives it on another machine. Right: no change is reported. CONTROL=1 leaves the time alone."""

import os
import py_compile
from known_case import (CONTROL, ONLY_STORAGE, perdure, python, reach, sh, start, until, verdict,
                        write)

sh("mount", "-t", "tmpfs", "none", "/mnt")
write("/mnt/rates.py", "CENTS = 12")
py_compile.compile("/mnt/rates.py")
perdure("up", *ONLY_STORAGE)
start("job", python("import rates\nhold()"), "--env", "PYTHONPATH=/mnt")
reach("job")
perdure("down")
if not CONTROL:
    os.utime("/mnt/rates.py", (1e9, 1e9))
perdure("up")
is_reported = until(lambda: "rates.py" in perdure("inspect", "job").stdout, 8)
verdict(not is_reported, f"inspect names the module: {is_reported}")
