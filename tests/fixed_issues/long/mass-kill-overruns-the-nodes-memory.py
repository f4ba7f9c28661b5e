#!/usr/bin/python3
"""16 busy jobs of 100 MiB each have a small private file. Their node crashes, and comes back with
memory_mib = 400, so most wait for memory. One command kills them. Right: the node keeps near its
size. CONTROL=1 has no private files."""

import glob
import time

from known_case import (CONTROL, ONLY_STORAGE, SITE, attempt, kill, launch, perdure, python, reach,
                        read, verdict, write)

JOBS = 16


def held_mib() -> int:
    total = 0
    for path in glob.glob("/proc/[0-9]*/smaps_rollup"):
        try:
            total += int(read(path).split("\nPss:")[1].split()[0])
        except (OSError, IndexError):
            pass  # The process has ended.
    return total >> 10


perdure("up", *ONLY_STORAGE)
perdure("run", "-d", "--name", "job", "--count", JOBS, "--checkpoint-every", 3600, "--",
        *python(f"""
import hashlib
data = hashlib.shake_128(os.urandom(16)).digest(100 << 20)
if not {CONTROL}: open("/tmp/result", "w").write("hours of work")
while True:
    print("ready", sum(data[::4096]), sum(range(10 ** 6)))
    time.sleep(1)
"""))
for job in range(JOBS):
    reach(f"job-{job}")
perdure("checkpoint", "job-*")
time.sleep(25)
kill()
layout = SITE + "/site.toml"
write(layout, read(layout).replace("[[machine]]\n", "[[machine]]\nmemory_mib = 400\n"))
perdure("up")
time.sleep(5)

before = peak = held_mib()
killer = launch("kill", "--yes", "job-*")
while killer.poll() is None:
    peak = max(peak, held_mib())

kept = sum("hours" in attempt("leftovers", f"job-{job}").stdout for job in range(JOBS))
verdict(peak - before < 400 and (CONTROL or kept == JOBS),
        f"memory went from {before} to {peak} MiB; {kept} of {JOBS} kept their file")
