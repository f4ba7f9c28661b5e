#!/usr/bin/python3
"""A program has a mounted folder open, and removes it. Its storage server restarts. Right: fstat
gives the same inode number and mode as before. CONTROL=1 does not remove the folder."""

from known_case import (
    CONTROL,
    MOUNT,
    ONLY_STORAGE,
    crash,
    ended,
    perdure,
    put,
    python,
    reach,
    start,
    verdict,
)

perdure("up", *ONLY_STORAGE)
start(
    "job",
    python(
        f"""
os.mkdir("run", 0o550)
folder = os.open("run", os.O_RDONLY)
look = lambda: f"inode {{os.fstat(folder).st_ino}} mode {{os.fstat(folder).st_mode:o}}"
print(look())
if not {CONTROL}: os.rmdir("run")
hold()
print(look())
"""
    ),
    *MOUNT,
)
reach("job")
crash("storage-0")
put("go")
before, after = ended("job").split(" | ", 1)
verdict(before == after, f"the folder had {before}, and now has {after}")
