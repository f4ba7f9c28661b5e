#!/usr/bin/python3
"""A program removes a file, unlocks it, and keeps it open. Right: a program of the host that has it
open gets the lock soon, and sees that it has no link. CONTROL=1 closes it."""

import os
import subprocess
from known_case import CONTROL, FILES, MOUNT, ONLY_STORAGE, perdure, python, reach, start, verdict

HOLDER = f"""
import fcntl
lock = open("lock", "r+")
fcntl.flock(lock, fcntl.LOCK_EX)
os.unlink("lock")
fcntl.flock(lock, fcntl.LOCK_UN)
if {CONTROL}: lock.close()
hold()
"""
perdure("up", *ONLY_STORAGE)
with open(FILES + "/lock", "w") as lock:
    start("holder", python(HOLDER), *MOUNT)
    reach("holder")
    is_locked = subprocess.run(["flock", "--timeout", "12", "0"], stdin=lock).returncode == 0
    links = os.fstat(lock.fileno()).st_nlink
verdict(is_locked and links == 0,
        f"the host {'got' if is_locked else 'did not get'} the lock, and saw {links} links")
