#!/usr/bin/python3
"""A holder that has lost its lock leaves a change in memory that an older child polls. It lets go
of the lock without waiting for that. Right: it is ended, and the change is not made. CONTROL=1 has
it wait."""

import os
from known_case import CONTROL, FILES, MOUNT, ended, perdure, python, reach, start, verdict

JOB = f"""
import fcntl, mmap
board = mmap.mmap(-1, 1)
if os.fork() == 0:
    while board[0] == 0: time.sleep(0.05)
    os.mkdir("paid")
    sys.exit()
with open("/locks/lock", "w") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    hold()
    board[0] = 1
    time.sleep({12 if CONTROL else 2})
os.wait()
"""
LOCKS = ["--mount", "/locks=storage-1"]
perdure("up", "--pinned", "--storage", 2, "--queue", 0, "--ledger", 0)
start("job", python(JOB), *MOUNT, *LOCKS, "--lock-term", 1)
reach("job")
perdure("pause", "job")
perdure("run", *MOUNT, *LOCKS, "--", "flock", "/locks/lock", "touch", "go")
perdure("resume", "--detach", "job", check=False)
words = ended("job")
is_made = os.path.exists(FILES + "/paid")
verdict(not is_made and "lost a file lock" in words,
        f"the change was {'made' if is_made else 'refused'}; the holder said '{words}'")
