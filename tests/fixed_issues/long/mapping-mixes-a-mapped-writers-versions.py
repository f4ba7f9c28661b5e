#!/usr/bin/python3
"""Through a mapping, the host keeps moving one flag between the two ends of a file. It clears the
flag before it sets it. Right: no private mapping of that file keeps both flags. CONTROL=1 has the
host use `pwrite`, which sets the file's times."""

import mmap
import os
import threading
import time
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, ended, need, perdure, python, start,
                        verdict, write)

SIZE = (1 << 20) + 8192


def move_the_flag() -> None:
    table = os.open(FILES + "/table", os.O_RDWR)
    mapping = mmap.mmap(table, SIZE)
    while True:
        for place, flag in (0, b"\1"), (0, b"\0"), (SIZE - 1, b"\1"), (SIZE - 1, b"\0"):
            if CONTROL:
                os.pwrite(table, flag, place)
            else:
                mapping[place] = flag[0]
            if flag[0]:
                time.sleep(0.0005)


perdure("up", *ONLY_STORAGE)
write(FILES + "/table", "\0" * SIZE)
threading.Thread(target=move_the_flag, daemon=True).start()
start("job", python("""
import contextlib, mmap
table, end = os.open("table", os.O_RDONLY), time.time() + 40
while time.time() < end:
    with contextlib.suppress(OSError), mmap.mmap(table, 0, access=mmap.ACCESS_COPY) as mapping:
        if all(mapping[0] and mapping[-1] for _ in range(100)):
            sys.exit(print("a mapping has both flags"))
print("no mapping is a mix")
"""), *MOUNT)
words = ended("job", 120).split(" | ")[0]
need("mapping" in words.split(), words)
verdict(words == "no mapping is a mix", words)
