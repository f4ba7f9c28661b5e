#!/usr/bin/python3
"""The host keeps moving one flag between the two ends of a small file. It clears the flag before it
sets it. Right: no private mapping of that file has both flags. CONTROL=1 sets only the first."""

import os
import threading
import time
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, ended, need, perdure, python, start,
                        verdict, write)

SIZE = 512 << 10


def move_the_flag() -> None:
    table = os.open(FILES + "/table", os.O_WRONLY)
    while True:
        for place in 0, (0 if CONTROL else SIZE - 1):
            os.pwrite(table, b"\1", place)
            time.sleep(0.0005)
            os.pwrite(table, b"\0", place)


perdure("up", *ONLY_STORAGE)
write(FILES + "/table", "\0" * SIZE)
threading.Thread(target=move_the_flag, daemon=True).start()
start("job", python("""
import mmap
table, end = os.open("table", os.O_RDONLY), time.time() + 40
while time.time() < end:
    with mmap.mmap(table, 0, access=mmap.ACCESS_COPY) as mapping:
        if mapping[0] and mapping[-1]:
            sys.exit(print("a mapping has both flags"))
print("no mapping is a mix")
"""), *MOUNT)
words = ended("job", 120).split(" | ")[0]
need("mapping" in words.split(), words)
verdict(words == "no mapping is a mix", words)
