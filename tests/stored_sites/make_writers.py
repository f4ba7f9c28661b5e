#!/usr/bin/python3
"""Stores a crashed site whose processes have unanswered and failed writes behind on a mount.

Run it as root. Its argument is the `perdure` of release 0.2.0, the last that leaves such writes.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from make import HERE, LEFT_OUT

sys.path.insert(0, str(HERE.parent / "e2e"))
from stored_fleets import SiteApart  # noqa: E402
from stored_writers import ARCHIVE, NAMES, UPGRADABLE  # noqa: E402


def fill(site):
    subprocess.run(["cc", "-static", "-Os", "-s", "-o", site.work / "writer",
                    HERE / "writers/writer.c"], check=True)
    (site.work / "original").write_text("the only copy")
    (site.dir / "storage-0").mkdir(parents=True)
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "storage-0.ext4", "256M"], cwd=site.dir,
                   check=True)
    site.mount()
    site.up(nodes=1)
    for name in [*NAMES, UPGRADABLE]:
        site.run("storage", "mkdir", f"/{name}")
        site.run("storage", "put", "original", f"/{name}/original")
        site.run("run", "--detach", "--name", name, "--mount", f"/data=storage-0:/{name}",
                 "--workdir", "/data", "--checkpoint-every", 86400,
                 *(["--grant", "queue-0"] if "-grant-" in name else []),
                 "--", "./writer", name.split("-")[0])
        site.wait_for_lines(name, 2 if name.startswith(("failed", UPGRADABLE)) else 1)

    site.kill("storage-0")
    site.run("kill", "--yes", "--signal", "USR1", *NAMES)
    for name in NAMES:
        if name.startswith("failed"):
            continue
        if "-grant-" in name or name.startswith("child"):
            site.wait_for(name, lambda process: "storage-0" in (process["waiting_for"] or ""))
        else:
            site.wait_for_lines(name, 2)
    site.run("checkpoint", *(name for name in NAMES if name.endswith("saved")))


def main():
    with tempfile.TemporaryDirectory(prefix="stored-", dir="/tmp") as name:
        site = SiteApart(Path(name))
        site.command = [Path(sys.argv[1]).resolve()]
        with site:
            fill(site)
        subprocess.run(["tar", "--sparse", "--numeric-owner", "-cJf", ARCHIVE,
                        *(f"--exclude={left_out}" for left_out in LEFT_OUT), "site"],
                       cwd=name, check=True)


if __name__ == "__main__":
    main()
