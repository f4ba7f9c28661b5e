#!/usr/bin/python3
"""Stores a site of four nodes, crashed and then stopped, in fleet/VERSION.tar.xz.

Run it as root after a build, once for each release. tests/e2e/test_stored_fleets.py opens it.
The processes' checkpoints hold Debian's python3, dash, coreutils and C library.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from make import HERE, LEFT_OUT

sys.path.insert(0, str(HERE.parent / "e2e"))
from stored_fleets import NAMES, STORED_JOBS, SiteApart  # noqa: E402

FLEET = HERE / "fleet"
COMMANDS = {"threads": ["./threads"],
            "python": ["python3", "-S", "-c", (FLEET / "script.py").read_text()],
            "shell": ["sh", "-c", (FLEET / "script.sh").read_text()]}
# The dictionary is large enough to see that the nodes' blobs are alike.
TAR = ["tar", "--sparse", "--numeric-owner", "-I", "xz --lzma2=preset=6,dict=64MiB",
       *(f"--exclude={name}" for name in [*LEFT_OUT, "*.pem"])]


def checkpoints(site):
    return {name: process["checkpoints"] for name, process in site.processes().items()}


def fill(site):
    subprocess.run(["cc", "-static", "-Os", "-s", "-pthread", "-o", site.work / "threads",
                    FLEET / "threads.c"], check=True)
    (site.dir / "storage-0").mkdir(parents=True)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "storage-0.ext4", "256M"], cwd=site.dir,
                   check=True)
    site.mount()
    site.run("up", "--nodes", 4, "--pinned")
    for name in NAMES:
        site.run("storage", "mkdir", f"/{name}")
        site.run("run", "--detach", "--name", name, "--mount", f"/data=storage-0:/{name}",
                 "--workdir", "/data", "--checkpoint-every", 86400, "--", *COMMANDS[name])
    site.do_job(1)
    site.run("checkpoint", *NAMES)
    before = checkpoints(site)
    for job in range(2, STORED_JOBS + 1):
        site.do_job(job)
    assert checkpoints(site) == before, "the last jobs must be only in the log"


def copy(site, to):
    site.unmount()
    subprocess.run(["cp", "-a", "--sparse=always", site.dir, to], check=True)
    site.mount()


def main():
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as name:
        folder = Path(name)
        with SiteApart(folder) as site:
            archive = FLEET / f"{site.run('--version').stdout.split()[1]}.tar.xz"
            fill(site)
            site.kill()
            copy(site, folder / "crashed")
            site.run("up")
            for process in NAMES:
                site.wait_for_state(process, "running")
            site.run("down")
            copy(site, folder / "stopped")
        subprocess.run([*TAR, "-cf", archive, "crashed", "stopped"], cwd=folder, check=True)


if __name__ == "__main__":
    main()
