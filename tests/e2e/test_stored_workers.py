"""Processes that an earlier release left at a crash with file locks, jobs, a shared mapping, a
large journal write or draws of rdrand. tests/stored_sites/make_workers.py has stored them."""

import os
import subprocess
from pathlib import Path

import pytest
from conftest import ROOT
from stored_fleets import SiteApart
from stored_workers import DATA, NAMES, NODES, jobs_set_aside

ARCHIVES = sorted((ROOT / "tests/stored_sites/workers").glob("*.tar.xz"))
LARGE_BYTES = (3 << 20) + 1

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.mark.parametrize("crashes_again", [False, True])
@pytest.mark.parametrize("servers", NODES)
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name)
def test_each_finishes_its_work_once(
        tmp_path: Path, archive: Path, servers: str, crashes_again: bool) -> None:
    with SiteApart(tmp_path) as site:
        subprocess.run(["tar", "--exclude=running-*", "-xf", archive, servers], cwd=tmp_path,
                       check=True)
        (tmp_path / servers).rename(site.dir)
        if servers == "pinned":
            site.mount()
        site.run("up")
        if crashes_again:
            for name in NAMES:
                site.wait_for(name, lambda process: process["state"] != "resuming")
            site.kill()
            site.run("up")

        for name in NAMES:
            now = site.wait_for(name, lambda process: process["state"] != "resuming")
            assert (now["state"], now["reason"]) == ("running", None), name
        site.run("kill", "--yes", "--signal", "USR2", *NAMES)

        for name in NAMES:
            status = site.run("wait", name, check=False).returncode
            assert (status, site.run("logs", name).stdout) == (0, "ready\nholding\n"), name
            assert site.run("storage", "cat", f"/{name}/log").stdout == "thread child done ", name
            if name.startswith("locks"):
                assert site.run("storage", "cat", f"/{name}/data").stdout == "b" + DATA[1:]
            if name.startswith(("job", "reopened")):
                assert len(site.json("ledger", "entries", "--process", name)["entries"]) == 1
                left = site.json("queue", "length", name)
                release = archive.name.removesuffix(".tar.xz")
                assert left.pop("set_aside", 0) == jobs_set_aside(release, name), name
                assert not any(left.values()), name
            if name.startswith("journal"):
                written = site.run("journal", name, "large").stdout
                assert (len(written), written.count("x"), written.index("y")) == (
                    2 * LARGE_BYTES, LARGE_BYTES, LARGE_BYTES)
