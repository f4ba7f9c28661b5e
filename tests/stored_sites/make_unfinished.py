#!/usr/bin/python3
"""Stores a site whose storage server died with answered edits in its log, and a rename to make.

PERDURE_BUILD must name a build of release 0.2.0, the last that answered an edit before it had
synced the file. It needs strace. tests/e2e/test_stored_changes.py opens the site.
"""

import subprocess
import tarfile
import tempfile
from pathlib import Path

from make import HERE, Site, anonymous, eventually
from stored_changes import ARCHIVE, BEFORE


def fill(site):
    subprocess.run(["cc", "-static", "-Os", "-s", "-o", site.work / "writer",
                    HERE / "unfinished/writer.c"], check=True)
    site.up(nodes=1)
    for name, text in BEFORE.items():
        (site.dir / "storage-0/files" / name).write_text(text)
    server = site.parts()["storage-0"]["pid"]
    with subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(server), "-e",
                           "inject=renameat,renameat2:error=EPERM:signal=KILL"]):
        eventually(lambda: all("TracerPid:\t0" not in status.read_text()
                               for status in Path(f"/proc/{server}/task").glob("*/status")))
        site.run("run", "--detach", "--name", "writer", "--mount", "/data=storage-0",
                 "--workdir", "/data", "--", "./writer")
    assert site.query("storage-0", "SELECT count(*) FROM intents") == [(6,)], "run this again"


def main():
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as folder:
        site = Site(Path(folder))
        try:
            fill(site)
        finally:
            site.kill()
        with tarfile.open(ARCHIVE, "w:xz") as stored:
            stored.add(site.dir, "site", filter=anonymous)


if __name__ == "__main__":
    main()
