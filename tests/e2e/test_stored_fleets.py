"""A site of several nodes that any release left, crashed or stopped, must carry on under this one.

Each runs the threaded, Python and shell programs of tests/stored_sites/fleet. At the crash their
last jobs were only in the log. tests/stored_sites/make_fleet.py makes both.
"""

import os
import subprocess

import pytest
from stored_fleets import ARCHIVES, NAMES, STORED_JOBS, SiteApart

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.mark.parametrize("state", ["crashed", "stopped"])
@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda archive: archive.name)
def test_a_stored_fleet_carries_on(tmp_path, archive, state):
    with SiteApart(tmp_path) as site:
        # These stand for the original disks, so the nodes must not see that they are copies.
        subprocess.run(["tar", "--exclude=running-*", "-xf", archive, state], cwd=tmp_path,
                       check=True)
        (tmp_path / state).rename(site.dir)
        site.mount()
        site.run("up")
        identities = {name: site.run("logs", name).stdout.split()[2] for name in NAMES}

        # The second job follows a crash just after the first resume, and the third a checkpoint.
        site.do_job(STORED_JOBS + 1)
        site.kill()
        site.run("up")
        site.do_job(STORED_JOBS + 2)
        site.run("checkpoint", *NAMES)
        site.kill()
        site.run("up")
        site.do_job(STORED_JOBS + 3)

        for name in NAMES:
            site.give(name, "stop")
            assert site.run("wait", name, check=False).returncode == 7, site.run("logs", name)
            lines = "".join(f"{'abcdefgh'[job]} {job * (job + 1) // 2} {identities[name]}\n"
                            for job in range(1, STORED_JOBS + 4))
            assert site.run("logs", name).stdout == lines
            assert site.run("storage", "cat", f"/{name}/done").stdout == lines
