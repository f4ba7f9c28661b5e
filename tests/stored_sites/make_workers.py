#!/usr/bin/python3
"""Stores two crashed sites in workers/VERSION.tar.xz, with pinned and with replicated servers.

Run it as root. Its argument is the `perdure` of that release. tests/e2e/test_stored_workers.py says
what is in them.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from make import HERE, LEFT_OUT, ROOT
from stored_fleets import SiteApart
from stored_workers import DATA, NAMES, NODES, jobs_set_aside

# The dictionary is large enough to see that the nodes' blobs are alike.
TAR = ["tar", "--sparse", "--numeric-owner", "-I", "xz --lzma2=preset=6,dict=256MiB",
       *(f"--exclude={name}" for name in [*LEFT_OUT, "*.pem", "reserve"])]


def release_of(site: SiteApart) -> str:
    return site.run("--version").stdout.split()[1]


def checkpoints(site: SiteApart) -> dict[str, int]:
    return {name: process["checkpoints"] for name, process in site.processes().items()}


def fill(site: SiteApart, servers: str) -> None:
    subprocess.run(["cc", "-Os", "-s", "-pthread", "-I", ROOT / "include", "-o",
                    site.work / "worker", HERE / "workers/worker.c", ROOT / "src/client/client.c"],
                   check=True)
    (site.work / "data").write_text(DATA)
    if servers == "pinned":
        (site.dir / "storage-0").mkdir(parents=True)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "storage-0.ext4", "256M"], cwd=site.dir,
                       check=True)
        site.mount()
    site.up(nodes=NODES[servers])
    site.run("ledger", "open", "customer", 1000)
    site.run("ledger", "open", "carrier")
    for name in NAMES:
        site.run("storage", "mkdir", f"/{name}")
        site.run("storage", "put", "data", f"/{name}/data")
        for _ in range(1 + jobs_set_aside(release_of(site), name)):
            site.run("queue", "enqueue", name, "invoice")
        site.run("run", "--detach", "--name", name, "--mount", f"/data=storage-0:/{name}",
                 "--workdir", "/data", "--grant", "queue-0", "--grant", "ledger-0",
                 "--checkpoint-every", 86400, "--", "./worker", name)
        site.wait_for_lines(name, 1)
    site.run("checkpoint", *NAMES)
    before = checkpoints(site)
    site.run("kill", "--yes", "--signal", "USR1", *NAMES)
    for name in NAMES:
        site.wait_for_lines(name, 2)
        assert site.run("logs", name).stdout == "ready\nholding\n", site.run("logs", name)
    assert checkpoints(site) == before, "the work must be only in the log"
    site.run("checkpoint", *(name for name in NAMES if name.endswith("saved")))


def main() -> None:
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as name:
        folder = Path(name)
        for servers in NODES:
            site = SiteApart(folder / f"making-{servers}")
            site.command = [Path(sys.argv[1]).resolve()]
            with site:
                archive = HERE / f"workers/{release_of(site)}.tar.xz"
                fill(site, servers)
            site.dir.rename(folder / servers)
        subprocess.run([*TAR, "-cf", archive, *NODES], cwd=folder, check=True)


if __name__ == "__main__":
    main()
