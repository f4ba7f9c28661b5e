"""A site of several nodes that any release left, crashed or stopped, must carry on under this one.

Each runs the threaded, Python and shell programs of tests/stored_sites/fleet. At the crash their
last jobs were only in the log. tests/stored_sites/make_fleet.py makes both.
"""

import os
import subprocess

import pytest
from conftest import ROOT, Site

ARCHIVES = sorted((ROOT / "tests/stored_sites/fleet").glob("*.tar.xz"))
NAMES = ["threads", "python", "shell"]
STORED_JOBS = 4

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


class SiteApart(Site):
    """It has a network of its own, since etcd's data names its ports. Its storage server's folder
    is the file system in storage-0.ext4, so that the files that are open keep their inodes."""

    def __enter__(self):
        self.holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep 3600"],
            stdout=subprocess.PIPE)
        self.holder.stdout.readline()
        self.command = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net", *self.command]
        return self

    def __exit__(self, *_):
        try:
            self.tear_down()
        finally:
            self.holder.kill()
            self.holder.communicate()
            self.unmount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", "storage-0.ext4", "storage-0"], cwd=self.dir,
                       check=True)

    def unmount(self):
        if (self.dir / "storage-0").is_mount():
            subprocess.run(["umount", self.dir / "storage-0"], check=True)

    def give(self, name, file, text=""):
        (self.work / file).write_text(text)
        self.run("storage", "put", file, f"/{name}/.draft")
        folder = self.dir / "storage-0/files" / name
        (folder / ".draft").rename(folder / file)

    def do_job(self, job):
        for name in NAMES:
            self.give(name, f"job-{job}", "abcdefgh"[job])
        for name in NAMES:
            now = self.wait_for(name, lambda process, name=name: process["state"] in (
                "parked", "exited") or self.run("logs", name).stdout.count("\n") == job)
            assert (now["state"], now["reason"]) == ("running", None), self.run("logs", name)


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
