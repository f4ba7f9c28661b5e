"""The machines of promises_world.py, on drives with a volatile write cache: a power cut strikes
during a flush, and loses a random part of the unflushed sectors. FS=ext4|xfs|btrfs, SECTOR=512|4096
and FLUSH_US choose the disks. Needs root, /dev/fuse and g++."""
import os
import re
import sys
import atexit
import contextlib
import glob
import signal
import subprocess
import time
from promises_world import (
    each,
    state,
    python,
    verdict,
    unable,
    say,
    primary,
    perdure,
    found,
    CONTROL,
    LOGS,
    Machine,
    TMP,
    machines,
    make_disk,
    servers,
    sh,
    shards,
    until,
)
import promises_world as world
from faulty_disks import build_cache_disk

FS, SECTOR, FLUSH_US, DRIVE = (
    os.environ.get("FS", "ext4"),
    os.environ.get("SECTOR", "512"),
    os.environ.get("FLUSH_US", "300"),
    TMP + "/drive",
)
build_cache_disk(DRIVE)


def wipe(self):
    if FS == "ext4":
        return make_disk(self.image, "3G")
    with contextlib.suppress(FileNotFoundError):
        os.unlink(self.image)
    sh("truncate", "-s", "3G", self.image)
    sh("mkfs." + FS, "-q", *["-s", "size=" + SECTOR] * (FS == "xfs"), self.image)


def cut_drive(self):
    if self.drive and not self.was_cut:
        self.was_cut = True
        self.stall(False)
        self.drive.send_signal(signal.SIGUSR1)
        with open(LOGS + "/drives", "a") as log:
            print(f"{time.time():.3f}", self, self.drive.stdout.readline().strip(), file=log)


def unplug(self, plain=Machine.unplug):
    with self.lock:
        if self.holder and self.supervised:
            self.save_logs()
            cut_drive(self)
        plain(self)


def power_off(self):
    with self.lock:
        if not self.holder:
            return
        self.unplug()
        self.drive.send_signal(signal.SIGUSR2)
        while self.signal_all(signal.SIGKILL):
            time.sleep(0.02)
        for process in self.running.values():
            process.wait()
        sh("ip", "link", "del", self.name)
        self.holder.kill(), self.holder.wait()
        self.running, self.holder = {}, None
        for folder in (self.folder, self.folder + ".drive"):
            if not until(
                lambda: subprocess.run(["umount", folder], stderr=subprocess.DEVNULL).returncode
                == 0,
                30,
                0.05,
            ):
                raise RuntimeError(f"{folder} stays busy")
        self.drive.wait()
        self.drive = None


def fail_reads(self, level, files=()):
    """0: none, 1: a few, 2: all, 3: those of these files' present blocks, 4: most."""
    if files:
        extents = re.findall(
            r"^ *\d+: *\d+\.\. *\d+: *(\d+)\.\. *(\d+):",
            sh("filefrag", "-sv", "-b4096", *files),
            re.M,
        )
        with open(self.image + ".bad", "w") as file:
            file.writelines(
                f"{int(first) * 4096} {(int(last) + 1) * 4096}\n" for first, last in extents
            )
    self.drive.send_signal(signal.SIGRTMIN + level)


def forget_cache(self):
    """Drops the clean pages of its node's files, as other work on the machine would."""
    for path in glob.glob(f"{self.folder}/{self.node}/**", recursive=True):
        with contextlib.suppress(OSError), open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def mount_disks(*words, plain=sh, **options):
    machine = next(
        (m for m in machines if words[0] == "mount" and words[-2:] == (m.image, m.folder)), None
    )
    if not machine:
        return plain(*words, **options)
    os.makedirs(machine.folder + ".drive", exist_ok=True)
    machine.drive, machine.was_cut = (
        subprocess.Popen(
            [DRIVE, machine.image, machine.folder + ".drive", FLUSH_US],
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,
        ),
        False,
    )
    machine.drive.stdout.readline()
    device = plain("losetup", "-f", "--show", "-b", SECTOR, machine.folder + ".drive/disk").strip()
    try:
        plain(
            "mount",
            "-t",
            FS,
            "-o",
            "noatime,discard" + ",noinit_itable" * (FS == "ext4") + os.environ.get("MOUNT", ""),
            device,
            machine.folder,
        )
    finally:
        plain("losetup", "-d", device)  # It goes with the unmount.


def tidy(plain=world.tidy):
    for machine in machines:
        machine.supervised = False
        with contextlib.suppress(Exception):
            machine.stall(False)
            machine.save_logs() if not machine.was_cut else None
            machine.drive.send_signal(signal.SIGUSR2)
            machine.signal_all(signal.SIGKILL)
            until(
                lambda: subprocess.run(
                    ["umount", machine.folder], stderr=subprocess.DEVNULL
                ).returncode
                == 0,
                10,
                0.05,
            )
    plain()


Machine.drive, Machine.wipe, Machine.unplug, Machine.power_off = None, wipe, unplug, power_off
Machine.fail_reads, Machine.forget_cache = fail_reads, forget_cache
atexit.unregister(world.tidy), atexit.register(tidy)
world.sh, world.tidy = mount_disks, tidy


def whole():
    """As in promises_world.py, but a server may be pinned."""

    def copies(p):
        return not p["replicated"] or [c["state"] for c in p["replicated"]["copies"]].count(
            "whole"
        ) >= min(4, len(machines))

    return (
        (now := shards())
        and all(s["state"] == "ok" for s in now)
        and (now := servers())
        and all(p["state"] == "running" and copies(p) for p in now.values())
    )


world.whole = whole
