"""What the stored personal sites hold, and the fixture that unpacks one."""

import os
import re
import shutil
import subprocess
import tarfile
import tempfile
from pathlib import Path

import pytest
from conftest import PERDURE, Site

STORED_JOBS = ["north", "south", "east", "west"]
BUNDLED = b"12 cents a mile\n"
LONG_JOURNAL = "".join(f"route {number}\n" for number in range(2000))
NOBODY = 65534


class SiteOfAnother(Site):
    """Its commands are run by a user who is neither root nor the one that stored it."""

    def start(self, *args, **options):
        return super().start(*args, executable=self.work / "perdure", user=NOBODY - 1,
                             group=NOBODY - 1, extra_groups=[], **options)


@pytest.fixture(params=[Site, pytest.param(SiteOfAnother, marks=pytest.mark.skipif(
    os.geteuid() != 0, reason="needs root"))])
def unpack(request, empty_site):
    # pytest's own folders are closed to other users.
    folder = Path(tempfile.mkdtemp(prefix="a stored site-"))
    site = request.param(folder)

    def unpack(archive):
        with tarfile.open(archive) as stored:
            stored.extractall(folder)
        # Another site may have its ports by now.
        empty_site.up(nodes=1).run("down")
        port = re.search(r"port = \d+", (empty_site.dir / "site.toml").read_text())[0]
        file = site.dir / "site.toml"
        file.write_text(re.sub(r"port = \d+", port, file.read_text()))
        if request.param is SiteOfAnother:
            shutil.copy(PERDURE, site.work)
            subprocess.run(["chown", "-R", f"{NOBODY - 1}:{NOBODY - 1}", folder], check=True)
        return site

    yield unpack
    try:
        site.tear_down()
    finally:
        shutil.rmtree(folder)


def resumed(site, name="running"):
    running = site.wait_for(name, lambda process: process["state"] != "resuming")
    assert running["state"] != "parked", running["reason"]
    return running
