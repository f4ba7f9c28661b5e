#!/usr/bin/python3
"""Stores a crashed site whose processes hold file locks, in locks/VERSION.tar.xz.

Its argument is the `perdure` of that release. tests/e2e/test_stored_locks.py opens it.
"""

import struct
import subprocess
import sys
import tarfile
import tempfile
import time
from datetime import datetime
from pathlib import Path

from make import HERE, Site, anonymous
from clocks import LAB_PRELOAD

# Each has a lock, reads a count, and will write the next.
HOLDERS = {"beside": ["/a/beside/mutex", "/a/beside/count", "/a/beside/count"],
           "within": ["/a/within/count", "/a/within/count", "/a/within/count"],
           "elsewhere": ["/a/elsewhere/mutex", "/b/count", "/b/count"]}
# Each locks a file of the host, is paused in that year, and will read another. So on any host, that
# file has changed during the first one's outage, and not during the second's.
READERS = {"stale-reader": 1990, "reader": 2100}


def store_reader(site: Site, name: str, year: int) -> None:
    dials = site.work / "dials"
    dials.write_bytes(struct.pack("qq", int(datetime(year, 1, 1).timestamp() - time.time()), 0))
    site.run("up", env={**site.env, "LD_PRELOAD": LAB_PRELOAD, "PERDURE_LAB_DIALS": dials})
    site.run("run", "--detach", "--name", name, "--",
             "./locker", "/etc/passwd", "/etc/passwd", "/etc/group")
    site.wait_for_lines(name, 1)
    site.run("pause", name)
    site.run("down")


def fill(site: Site) -> None:
    subprocess.run(["cc", "-static", "-Os", "-s", "-o", site.work / "locker",
                    HERE / "locks/locker.c"], check=True)
    site.up(nodes=1, storage=2).run("down")
    for name, year in READERS.items():
        store_reader(site, name, year)
    site.up()
    for path in {path for paths in HOLDERS.values() for path in paths if path[2] == "/"}:
        file = site.dir / f"storage-{'ab'.index(path[1])}/files" / path[3:]
        file.parent.mkdir(exist_ok=True)
        file.write_text("5")
    for name, paths in HOLDERS.items():
        site.run("run", "--detach", "--name", name, "--mount", "/a=storage-0", "--mount",
                 "/b=storage-1", "--checkpoint-every", 86400, "--", "./locker", *paths)
        site.wait_for_lines(name, 1)
    # The others' locks are only in their logs.
    site.run("checkpoint", "within")


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as folder:
        site = Site(Path(folder))
        site.command = [Path(sys.argv[1]).resolve()]
        archive = HERE / f"locks/{site.run('--version').stdout.split()[1]}.tar.xz"
        try:
            fill(site)
        finally:
            site.kill()
        with tarfile.open(archive, "w:xz") as stored:
            stored.add(site.dir, "site", filter=anonymous)


if __name__ == "__main__":
    main()
