"""Times processes that map one large file, and prints one figure a line.

Usage: /usr/bin/python3 tools/benchmark/mappings.py MIB PROCESSES mount|bundle [OPTIONS OF UP].
The site, by default of five nodes, is made in TMPDIR.
"""

import json
import os
import sys
import time
from pathlib import Path

from scratch_site import Site, scratch_site, seconds

# Each 8 bytes of the file hold their place within a MiB, so that every read can be checked.
MAP = """
import mmap, os, random, sys, time, zlib
began = time.time()
view = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
cells = memoryview(view).cast("q")
def read(places):
    assert all(cells[place] == place % (1 << 17) for place in places)
"""
SCATTERED = MAP + "read(random.sample(range(len(cells)), 20000)); print(time.time() - began)"
SCAN = MAP + "read(range(0, len(cells), 512)); print(time.time() - began)"
# It uses the distances between 100 stops that lie among 500 neighbours.
PLANNER = MAP + """
side = int(len(cells) ** 0.5)
first = random.randrange(side - 500)
stops = random.sample(range(first, first + 500), 100)
while True:
    began = time.time()
    print("mapped", began, began, flush=True)
    read(one * side + other for one in stops for other in stops)
    print("read", began, time.time(), flush=True)
    time.sleep(0.2)
"""


def show(name: str, figure: float | str) -> None:
    print(f"{name}: {float(figure):.2f}", flush=True)


def slowest(site: Site, count: int, word: str, since: float) -> float:
    """How long the last planner took to say this of a round that it began after then."""
    def first(name: str) -> float:
        while True:
            for line in site.perdure("logs", name).splitlines():
                said, began, ended = line.split()
                if said == word and float(began) > since:
                    return float(ended) - since
            time.sleep(0.5)
    return max(first(f"plan-{number}") for number in range(count))


def held_mib(pid: int) -> float:
    links = [link for link in Path(f"/proc/{pid}/fd").iterdir()
             if "memfd:lazy" in os.path.realpath(link)]
    return sum(link.stat().st_blocks for link in links) / 2048


def main() -> None:
    mib, count, way = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]
    with scratch_site(*sys.argv[4:] or ("--nodes", 5)) as site:
        matrix = site.work / "data" / "matrix"
        matrix.parent.mkdir()
        with matrix.open("wb") as file:
            file.writelines([b"".join(n.to_bytes(8, "little") for n in range(1 << 17))] * mib)
        site.env["XDG_CACHE_HOME"] = str(site.work / "cache")
        if way == "mount":
            show("put, s", seconds(lambda: site.perdure("storage", "put", matrix)))
        source = f"{matrix.parent}=storage-0" if way == "mount" else matrix.parent

        def run(code: str, *options: object) -> str:
            return site.perdure("run", f"--{way}", source, *options,
                                "--", "/usr/bin/python3", "-Sc", code, matrix)

        idle = "import signal; signal.pause()"
        for name in "first", "second":
            show(f"{name} run, s", seconds(lambda: run(idle, "--detach", "--name", name)))
        show("map, and read 20,000 cells, s", run(SCATTERED))
        show("map, and read each page, s", run(SCAN))
        if count == 0:
            return
        began = time.time()
        run(PLANNER, "--detach", "--name", "plan", "--count", count)
        for word in "mapped", "read":
            show(f"all have {word}, s", slowest(site, count, word, began))
        parts = json.loads(site.perdure("status", "--json"))["parts"]
        nodes = [part["pid"] for part in parts if part["name"].startswith("node")]
        show("most that a node holds, MiB", max(map(held_mib, nodes)))
        time.sleep(6)
        site.crash()
        began = time.time()
        site.perdure("up")
        show("all have read after a crash, s", slowest(site, count, "read", began))


main()
