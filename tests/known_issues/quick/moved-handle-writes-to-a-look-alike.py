#!/usr/bin/python3
"""A job has a file open when its server crashes. The host rotates the file, and makes a new one
with the same size, time and ends. The server is then moved with `cp -a`. Right: the job's write
reaches its own file, or fails. CONTROL=1 leaves out the move."""

import os
from known_case import (
    CONTROL,
    FILES,
    MOUNT,
    ONLY_STORAGE,
    SITE,
    ended,
    kill,
    move_by_copying,
    perdure,
    put,
    python,
    reach,
    read,
    sh,
    start,
    verdict,
    write,
)

JOB = """
table = os.open("table", os.O_RDWR)
hold()
try:
    os.pwrite(table, b"old job", 8192)
    os.fsync(table)
    print("wrote")
except OSError as error:
    print(error.strerror)
"""
PAD = "." * 8192
perdure("up", *ONLY_STORAGE)
put("table", PAD + "monday " + PAD)
start("job", python(JOB), *MOUNT)
reach("job")
# After a clean stop, the server's log holds no write to the file.
perdure("down", "--only", "storage-0")
perdure("up")
put("other")
kill("storage-0")
os.rename(FILES + "/table", FILES + "/table.1")
write(FILES + "/table", PAD + "tuesday" + PAD)
sh("touch", "-r", FILES + "/table.1", FILES + "/table")
if not CONTROL:
    move_by_copying(SITE + "/storage-0")
perdure("up")
put("go")
text, kept = ended("job"), read(FILES + "/table").strip(".")
verdict(kept == "tuesday", f"the job said '{text}', and the new file, which it never opened, holds '{kept}'")
