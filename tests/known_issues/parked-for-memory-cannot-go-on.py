#!/usr/bin/env python3
"""A process is parked for outgrowing `--memory`. An operator must be able to let it go on with
more, and keep the work that it has done."""
from case import PYTHON, finish, perdure, start, state, until, verdict

GROWER = """
import mmap, time
print("worked", flush=True)
areas = [mmap.mmap(-1, 32 << 20, mmap.MAP_PRIVATE) for _ in range(8)]
for area in areas:
    for _ in range(32):
        area.write(b"x" * (1 << 20))
time.sleep(10)
"""

perdure("up")
start("grower", [PYTHON, "-c", GROWER], "--memory", "128MiB")
assert until(lambda: state("grower").get("state") == "parked"), finish("grower")
perdure("resume", "--detach", "--memory", "1GiB", "grower", check=False)
ending = finish("grower")
verdict(ending == "worked", ending)
