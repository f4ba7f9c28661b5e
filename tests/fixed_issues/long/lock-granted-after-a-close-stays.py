#!/usr/bin/python3
"""One thread waits in F_SETLKW on a mounted file, and another closes that descriptor, as a shutdown
does. The holder then lets go. Right, as on Linux: the wait gives EBADF, and the file is free. In
the control the descriptor is closed after the grant."""

import time

from known_case import CONTROL, MOUNT, ended, need, perdure, put, python, reach, start, verdict

perdure("up", "--nodes", 1)
put("lock")
OPEN = "import fcntl, threading\nfd = os.open('lock', os.O_RDWR)\n"
start("holder", python(OPEN + "fcntl.lockf(fd, fcntl.LOCK_EX); hold()"), *MOUNT)
reach("holder")
start(
    "waiter",
    python(
        OPEN
        + f"""
def wait():
    try: fcntl.lockf(fd, fcntl.LOCK_EX)
    except OSError: pass
thread = threading.Thread(target=wait); thread.start(); time.sleep(1)
if {not CONTROL}: os.close(fd)
print("ready"); thread.join()
if {CONTROL}: os.close(fd)
print("closed"); time.sleep(200)
"""
    ),
    *MOUNT,
)
reach("waiter")
put("go")
reach("waiter", "closed")
time.sleep(2)
start(
    "next",
    python(
        OPEN
        + "try: fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB); print('free')\nexcept OSError: print('locked')"
    ),
    *MOUNT,
)
output = ended("next")
need(output in ("free", "locked"), output)
verdict(output == "free", "with no other descriptor of it open anywhere, the file is " + output)
