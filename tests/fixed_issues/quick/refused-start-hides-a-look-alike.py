#!/usr/bin/python3
"""A job has just written an open file when its pinned server crashes. The host replaces the file by
one with the same size, time and ends. A start is refused, and the server is then moved. Right: the
handle does not read the other file. CONTROL=1 leaves the refused start out."""

import os
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, SITE, TMP, attempt, ended, kill, need,
                        perdure, python, reach, sh, start, verdict, write)

perdure("up", *ONLY_STORAGE)
start("job", python("""
table = os.open("table", os.O_RDWR | os.O_CREAT)
os.write(table, b"a" * 20000)
print("ready")
while not os.path.exists("go"): os.pwrite(table, b"a", 0), time.sleep(0.3)
print(os.pread(table, 1, 10000))
"""), *MOUNT)
reach("job")
kill("storage-0")
write(FILES + "/other", "a" * 10000 + "b" + "a" * 9999)
sh("touch", "-r", FILES + "/table", FILES + "/other")
os.rename(FILES + "/other", FILES + "/table")
write(FILES + "/go", "")
if not CONTROL:
    os.rename(FILES, TMP + "/away")
    need(attempt("up").returncode != 0, "the server started without its files")
    os.rename(TMP + "/away", FILES)
os.rename(SITE + "/storage-0", TMP + "/old")
sh("cp", "-a", TMP + "/old", SITE + "/storage-0")
perdure("up")
words = ended("job")
verdict(words != "b'b'", f"the job said {words[-60:]}")
