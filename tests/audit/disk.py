"""One disk for the whole site, which can lose what was not synced. It needs root."""

import contextlib
import ctypes
import fcntl
import os
import struct
import subprocess
from pathlib import Path

from bench import until

CLONE_NEWNS = 0x20000
EXT4_IOC_SHUTDOWN = 0x8004587D
# What a shutdown keeps of the unsynced changes: their names and sizes, or nothing.
KEEPS = {"journal": 1, "nothing": 2}


class Disk:
    def __init__(self, folder):
        """It is mounted only for this program and those that it starts, and goes with them."""
        self.folder, self.image = folder, folder.with_suffix(".img")
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
            raise OSError(ctypes.get_errno(), "power cuts need the right to mount")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["/sbin/mkfs.ext4", "-q", self.image, "16G"], check=True,
                       stdout=subprocess.DEVNULL)
        folder.mkdir()
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop,commit=600", self.image, self.folder], check=True)

    def sync(self):
        subprocess.run(["sync", "--file-system", self.folder], check=True)

    def writers(self):
        """The parts, by their logs. `status` does not list one that has only just been started."""
        pids = []
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if Path(f"/proc/{pid}/fd/1").readlink().is_relative_to(self.folder):
                    pids.append(int(pid))
        return pids

    def cut_power(self, keeps):
        root = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(root, EXT4_IOC_SHUTDOWN, struct.pack("I", KEEPS[keeps]))
        os.close(root)

    def power_on(self):
        until(lambda: subprocess.run(["umount", self.folder], capture_output=True,
                                     check=False).returncode == 0, "the disk's users to end")
        self.mount()
