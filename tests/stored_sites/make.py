#!/usr/bin/python3
"""Stores a site as this release leaves it at a crash, in VERSION.tar.xz beside this script.

Run it after a build, once for each release. tests/e2e/test_stored_sites.py says what is in it.
"""

import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent / "e2e"))
from conftest import ROOT, Site, eventually  # noqa: E402
from stored_sites import BUNDLED, LONG_JOURNAL, STORED_JOBS  # noqa: E402

# They are made again at each start. A key in a repository would be anybody's.
LEFT_OUT = {"key", "lock", "log", "part.json", "server.db-shm"}


def fill(site):
    subprocess.run(["cc", "-static", "-Os", "-s", "-pthread", "-I", ROOT / "include", "-o",
                    site.work / "keeper", HERE / "keeper.c", ROOT / "src/client/client.c"],
                   check=True)
    (site.work / "bundle").mkdir()
    (site.work / "bundle/rates").write_bytes(BUNDLED)
    site.up(nodes=1)
    site.run("ledger", "open", "customer", 1000)
    site.run("ledger", "open", "carrier")

    def give(name, jobs):
        for job in jobs:
            site.run("queue", "enqueue", name, job)
        eventually(lambda: site.json("queue", "length", name) == {"waiting": 0, "taken": 0})

    for name in ("running", "paused"):
        site.run("run", "--detach", "--name", name, "--grant", "queue-0", "--grant", "ledger-0",
                 "--mount", "/data=storage-0", "--workdir", "/data", "--bundle", "bundle",
                 "--checkpoint-every", 86400, "--keep-output", "1MiB",
                 "--", "./keeper", name, site.work / "bundle/rates")
    site.run("run", "--name", "exited", "--", "./keeper", LONG_JOURNAL)
    give("paused", STORED_JOBS)
    site.run("pause", "paused")
    site.run("queue", "enqueue", "paused", "waiting")
    # The last jobs are only in the log, so that it must be replayed.
    give("running", STORED_JOBS[:2])
    site.run("checkpoint", "running")
    checkpoints = site.processes()["running"]["checkpoints"]
    give("running", STORED_JOBS[2:])
    last = site.wait_for("running", lambda process: process["waiting_for"] == "queue-0")
    assert last["checkpoints"] == checkpoints


def anonymous(entry):
    # Without the mark of a running node, it stands for the crashed folder and not for a copy.
    if Path(entry.name).name in LEFT_OUT or Path(entry.name).match("node-*/running-*"):
        return None
    entry.uid = entry.gid = 0
    entry.uname = entry.gname = ""
    return entry


def main():
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as folder:
        site = Site(Path(folder))
        archive = HERE / f"{site.run('--version').stdout.split()[1]}.tar.xz"
        try:
            fill(site)
        finally:
            site.kill()
        with tarfile.open(archive, "w:xz") as stored:
            stored.add(site.dir, "site", filter=anonymous)
    print(f"{archive}: {archive.stat().st_size // 1024} KiB")


if __name__ == "__main__":
    main()
