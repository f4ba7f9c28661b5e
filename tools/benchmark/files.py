"""Times bulk work on a mount, and `perdure storage` on a tree, and prints one figure a line.

Usage: /usr/bin/python3 tools/benchmark/files.py FILES [OPTIONS OF UP]. The tree has FILES small
files, or is left out with 0. The site, by default of one node, is made in TMPDIR.
"""

import random
import sys

from scratch_site import Site, scratch_site, seconds

ON_MOUNT = ("run", "--mount", "/data=storage-0", "--workdir", "/data")
COMMITS = """
import sqlite3, sys, time
database = sqlite3.connect(sys.argv[1], isolation_level=None)
database.execute(f"PRAGMA journal_mode = {sys.argv[1]}")
database.execute("CREATE TABLE t (x)")
start = time.monotonic()
for _ in range(100): database.execute("INSERT INTO t VALUES (1)")
print((time.monotonic() - start) * 10)
"""
# A print after each write keeps it from being gathered with the next.
LONE_WRITES = """
import os, time
file = os.open("lone", os.O_WRONLY | os.O_CREAT)
start = time.monotonic()
for _ in range(500): os.write(file, bytes(100)), os.write(2, b".")
os.close(file)
print((time.monotonic() - start) * 2)
"""


def show(name: str, figure: float | str) -> None:
    print(f"{name}: {float(figure):.2f}", flush=True)


def time_command(site: Site, name: str, *words: object) -> None:
    show(f"{name}, s", seconds(lambda: site.perdure(*words)))


def time_mount(site: Site) -> None:
    for name, operands in {"write 1 GiB by 8 KiB": "if=/dev/zero of=large bs=8k count=128k",
                           "write 1 MB by 100 bytes": "if=/dev/zero of=tiny ibs=1M obs=100 count=1",
                           "read 64 MiB by 8 KiB": "if=large of=/dev/null bs=8k count=8k",
                           "copy 16 MiB by 8 KiB": "if=large of=copy bs=8k count=2k"}.items():
        time_command(site, name, *ON_MOUNT, "--", "dd", *operands.split())
    site.perdure("storage", "rm", "large")
    show("lone write, ms", site.perdure(*ON_MOUNT, "--", "python3", "-Sc", LONE_WRITES))
    for mode in "delete", "wal":
        commits = ("python3", "-Sc", COMMITS, mode)
        show(f"SQLite commit in mode {mode}, ms", site.perdure(*ON_MOUNT, "--", *commits))
        show("natively, ms", site.native(*commits))

    (site.work / "text").write_text(random.Random(1).randbytes(12 << 20).hex())
    site.perdure("storage", "put", "text")
    compress = ("xz", "-1", "-T4", "text")
    time_command(site, "xz --parallel", *ON_MOUNT, "--parallel", "--", *compress)
    show("natively, s", seconds(lambda: site.native(*compress)))


def time_tree(site: Site, count: int) -> None:
    for number in range(count):
        folder = site.work / "tree" / str(number // 1000)
        folder.mkdir(parents=True, exist_ok=True)
        (folder / f"plan-{number}").write_text(f"{number:100}")
    time_command(site, "put -r", "storage", "put", "-r", "tree")
    time_command(site, "ls -r", "storage", "ls", "-r", "tree")
    time_command(site, "get -r", "storage", "get", "-r", "tree", "back")
    site.native("diff", "-r", "tree", "back")
    time_command(site, "rm -r", "storage", "rm", "-r", "tree")


def main() -> None:
    with scratch_site(*sys.argv[2:] or ("--nodes", 1)) as site:
        time_mount(site)
        if count := int(sys.argv[1]):
            time_tree(site, count)


main()
