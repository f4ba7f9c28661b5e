#!/usr/bin/python3
"""A process with a shared lock on a host's file is paused. The host writes a file that the lock
does not guard, and nobody takes the lock. Right: the process can then read that file. CONTROL=1
writes it before the lock is taken."""

import time
from known_case import (CONTROL, MOUNT, ONLY_STORAGE, ended, perdure, put, python, reach, sh, start,
                        verdict, write)

JOB = """
import fcntl
lock = open("/mnt/lock")
fcntl.flock(lock, fcntl.LOCK_SH)
hold()
print(open("/mnt/weather").read())
"""
sh("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", "/mnt")
write("/mnt/lock", "lock")
write("/mnt/weather", "sun")
time.sleep(0.2)
perdure("up", *ONLY_STORAGE)
start("job", python(JOB), *MOUNT)
reach("job")
perdure("pause", "job")
if not CONTROL:
    write("/mnt/weather", "sunny")
put("go")
perdure("resume", "--detach", "job")
text = ended("job")
verdict("sun" in text, f"the holder said '{text}'")
