"""What the stored fleets hold, and the kind of site that runs one."""

import subprocess

from conftest import ROOT, Site

ARCHIVES = sorted((ROOT / "tests/stored_sites/fleet").glob("*.tar.xz"))
NAMES = ["threads", "python", "shell"]
STORED_JOBS = 4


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
