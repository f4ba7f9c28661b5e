#!/usr/bin/python3
"""While a pinned server is down, the host removes an open file. Right: its handle still reads it.
CONTROL=1 moves it to another folder."""

import os
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, ended, kill, perdure, put, python,
                        reach, start, verdict)

perdure("up", *ONLY_STORAGE)
put("order", "a-17")
os.mkdir(FILES + "/done")
start("job", python("""
order = open("order")
hold()
print(order.read())
"""), *MOUNT)
reach("job")
kill("storage-0")
os.rename(FILES + "/order", FILES + "/done/order")
if not CONTROL:
    os.remove(FILES + "/done/order")
perdure("up")
put("go")
words = ended("job")
verdict(words == "a-17", f"the job said '{words[-60:]}'")
