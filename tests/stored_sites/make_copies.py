#!/usr/bin/python3
"""Stores a crashed site with an old copy of each server's folder, which only its node can tell.

PERDURE_BUILD must name a build of release 0.2.0, the last without volume shards.
tests/e2e/test_import.py opens the site.
"""

import os
import shutil
import signal
import tarfile
import tempfile
from pathlib import Path

from make import HERE, Site, anonymous


def fill(site: Site) -> None:
    def copy(server: str) -> None:
        pid = site.parts()[server]["pid"]
        os.kill(pid, signal.SIGSTOP)
        shutil.copytree(site.dir / server, site.dir / "copies" / server, symlinks=True)
        os.kill(pid, signal.SIGCONT)

    site.up(nodes=1)
    site.run("ledger", "open", "customer", 100)
    site.run("ledger", "open", "carrier")
    site.run("down", "--only", "names-0")
    tables = [site.dir / "names-0/cache", *site.dir.glob("control/bindings/*.item")]
    saved = {table: table.read_bytes() for table in tables}
    site.run("up")
    for server in ("ledger-0", "queue-0", "storage-0"):
        copy(server)

    site.run("ledger", "transfer", "customer", "carrier", 100)
    site.run("down", "--only", "queue-0", "--only", "storage-0")
    site.run("server", "rebind", "queue-0")
    site.run("up")
    site.kill()
    for table, content in saved.items():
        table.write_bytes(content)
    (site.dir / "node-0/names").unlink(missing_ok=True)


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as folder:
        site = Site(Path(folder))
        try:
            fill(site)
        finally:
            site.kill()
        for reserve in site.dir.rglob("reserve"):
            reserve.unlink()
        with tarfile.open(HERE / "copies/0.2.0.tar.xz", "w:xz") as stored:
            stored.add(site.dir, "site", filter=anonymous)


if __name__ == "__main__":
    main()
