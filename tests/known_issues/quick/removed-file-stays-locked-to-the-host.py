#!/usr/bin/python3
"""A program removes a file, unlocks it, and keeps it open. Right: a program of the host that has it
open gets the lock. CONTROL=1 does not remove it."""

import subprocess
from known_case import CONTROL, FILES, MOUNT, ONLY_STORAGE, perdure, python, reach, start, verdict

HOLDER = f"""
import fcntl
lock = open("lock", "r+")
fcntl.flock(lock, fcntl.LOCK_EX)
if not {CONTROL}: os.unlink("lock")
fcntl.flock(lock, fcntl.LOCK_UN)
hold()
"""
perdure("up", *ONLY_STORAGE)
with open(FILES + "/lock", "w") as lock:
    start("holder", python(HOLDER), *MOUNT)
    reach("holder")
    status = subprocess.run(["flock", "--wait", "15", "0"], stdin=lock).returncode
verdict(status == 0, f"the host's flock gave {status}")
