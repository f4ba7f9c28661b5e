#!/usr/bin/python3
"""A lock's holder is paused for longer than its term, and a program of the host tries the lock
without waiting. Right: it gets the lock. CONTROL=1 kills the holder."""

import fcntl
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, perdure, python, reach, start, until,
                        verdict)


def can_lock() -> bool:
    with open(FILES + "/lock") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


JOB = """
import fcntl
fcntl.flock(os.open("lock", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
hold()
"""
perdure("up", *ONLY_STORAGE)
start("job", python(JOB), *MOUNT, "--lock-term", 1)
reach("job")
perdure("kill" if CONTROL else "pause", "job")
is_free = until(can_lock, 8)
verdict(is_free, "the host got the lock" if is_free else "the host was kept out for eight terms")
