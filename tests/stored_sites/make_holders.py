#!/usr/bin/python3
"""Stores a site whose processes hold jobs that their checkpoints name no takers for.

Its argument is the `perdure` of release 0.1.0, the only one that leaves such checkpoints.
"""

import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

from make import HERE, ROOT, Site, anonymous


def fill(site):
    subprocess.run(["cc", "-static", "-Os", "-s", "-pthread", "-I", ROOT / "include", "-o",
                    site.work / "holder", HERE / "holders/holder.c", ROOT / "src/client/client.c"],
                   check=True)
    site.run("up", "--nodes", 1)
    for name in ("alone", "child", "thread", "waiting"):
        site.run("run", "--detach", "--name", name, "--grant", "queue-0", "--", "./holder", name)
        if name == "waiting":
            site.wait_for(name, lambda process: process["waiting_for"] == "queue-0")
        else:
            site.run("queue", "enqueue", name, "invoice")
            site.wait_for_lines(name, 1)
        site.run("checkpoint", name)


def main():
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as folder:
        site = Site(Path(folder))
        site.command = [Path(sys.argv[1]).resolve()]
        try:
            fill(site)
        finally:
            site.kill()
        with tarfile.open(HERE / "holders/0.1.0.tar.xz", "w:xz") as stored:
            stored.add(site.dir, "site", filter=anonymous)


if __name__ == "__main__":
    main()
