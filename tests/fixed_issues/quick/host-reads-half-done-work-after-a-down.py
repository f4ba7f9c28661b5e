#!/usr/bin/python3
"""A process holds a file lock, and has moved money out of one file but not yet into the other.
Its storage server is stopped. Right: a program of the host cannot take that lock, so it never
reads the half-done work. CONTROL=1 leaves the server running."""

from known_case import (
    CONTROL,
    FILES,
    MOUNT,
    ONLY_STORAGE,
    ended,
    perdure,
    put,
    python,
    reach,
    read,
    start,
    verdict,
)

import fcntl

perdure("up", *ONLY_STORAGE)
put("a", "100")
put("b", "0")
start(
    "job",
    python(
        """
import fcntl, pathlib
lock = open("lock", "w")
fcntl.flock(lock, fcntl.LOCK_EX)
pathlib.Path("a").write_text("40")
hold()
pathlib.Path("b").write_text("60")
print("moved")
"""
    ),
    *MOUNT,
)
reach("job")
if not CONTROL:
    perdure("down", "--only", "storage-0")
total = None
with open(FILES + "/lock") as lock:
    try:
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        total = int(read(FILES + "/a")) + int(read(FILES + "/b"))
    except BlockingIOError:
        pass
perdure("up")
put("go")
verdict(
    total in (None, 100),
    (
        "the host was kept out"
        if total is None
        else f"the host took the lock, and counted {total} of 100"
    )
    + f"; the holder said '{ended('job')}'",
)
