#!/usr/bin/python3
"""The host keeps overwriting the end of a mounted file. Right: a program can map its start.
CONTROL=1 leaves the file alone."""

import os
import threading
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, ended, perdure, python, start, verdict,
                        write)


def keep_writing() -> None:
    table = os.open(FILES + "/table", os.O_WRONLY)
    while not CONTROL:
        os.pwrite(table, os.urandom(8), 32 << 20)


perdure("up", *ONLY_STORAGE)
write(FILES + "/table", "t" * (32 << 20))
threading.Thread(target=keep_writing, daemon=True).start()
start("job", python("""
import mmap
print(mmap.mmap(os.open("table", os.O_RDONLY), 2 << 20, access=mmap.ACCESS_COPY)[:1])
"""), *MOUNT)
words = ended("job")
verdict(words == "b't'", f"the job said '{words[-60:]}'")
