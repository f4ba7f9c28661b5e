#!/usr/bin/python3
"""A holder that has lost its lock gives a change to an older child, through a pipe. It lets go of
the lock without waiting for that child. Right: the change is not made. CONTROL=1 has it wait."""

import os
from known_case import CONTROL, FILES, MOUNT, ended, perdure, python, reach, start, verdict

JOB = f"""
import fcntl
reader, writer = os.pipe()
if os.fork() == 0:
    os.mkdir(os.read(reader, 99))
    sys.exit()
with open("/locks/lock", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    hold()
    os.write(writer, b"paid")
    time.sleep({12 if CONTROL else 2})
os.wait()
"""
LOCKS = ["--mount", "/locks=storage-1"]
perdure("up", "--pinned", "--storage", 2, "--queue", 0, "--ledger", 0)
start("job", python(JOB), *MOUNT, *LOCKS, "--lock-term", 1)
reach("job")
perdure("pause", "job")
perdure("run", *MOUNT, *LOCKS, "--", "flock", "/locks/lock", "touch", "go")
perdure("resume", "--detach", "job")
ended("job")
is_made = os.path.exists(FILES + "/paid")
verdict(not is_made, f"the change was {'made' if is_made else 'refused'}")
