"""File systems of a test's own, which it can fill, shut down and unmount. They need root."""

import contextlib
import struct
import subprocess
from pathlib import Path

import pytest
from conftest import eventually, kill_and_wait

MIB = 1 << 20
# The ioctl that stops a file system, and its flag for writing nothing more.
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


def pids_using(folder):
    """The site's commands and parts, each of which has the folder in its environment."""
    pids = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if f"PERDURE_DIR={folder}/".encode() in (process / "environ").read_bytes():
                pids.append(int(process.name))
    return pids


def kill_users(folder):
    while pids := pids_using(folder):
        kill_and_wait(pids)


@contextlib.contextmanager
def new_loop_device(image):
    """`mount -o loop` would reuse one. Another test's copy of the mount namespace may still hold
    that, with the file system that a cut has stopped."""
    made = subprocess.run(["/sbin/losetup", "--find", "--show", image],
                          capture_output=True, text=True)
    if made.returncode != 0:
        pytest.skip("cannot make a loop device")
    try:
        yield made.stdout.strip()
    finally:
        subprocess.run(["/sbin/losetup", "--detach", made.stdout.strip()], check=True)


@contextlib.contextmanager
def mounted(site, *source):
    """Puts the site's folder on that file system, and kills all that uses it at the end."""
    disk = site.work / "disk"
    disk.mkdir(exist_ok=True)
    if subprocess.run(["mount", *source, disk], capture_output=True).returncode != 0:
        pytest.skip("cannot mount a file system")
    site.dir = disk / "site"
    site.env["PERDURE_DIR"] = str(site.dir)
    try:
        yield disk
    finally:
        kill_users(disk)
        eventually(lambda: subprocess.run(["umount", disk]).returncode == 0, "the unmount")


def fill(disk):
    with contextlib.suppress(OSError), open(disk / "ballast", "ab", buffering=0) as ballast:
        while True:
            ballast.write(bytes(1 << 20))


@pytest.fixture
def image(empty_site):
    path = empty_site.work / "disk.img"
    subprocess.run(["truncate", "--size=1G", path], check=True)
    subprocess.run(["/sbin/mkfs.ext4", "-q", path], check=True)
    return "-o", "loop", path


@contextlib.contextmanager
def small_disks(site, nodes, **options):
    """Starts the site with a disk of 128 MiB for each node, and gives their folders."""
    site.dir = site.work / "disks" / "site"
    site.env["PERDURE_DIR"] = str(site.dir)
    with contextlib.ExitStack() as mounts:
        folders = [site.dir / f"node-{number}" for number in range(nodes)]
        for folder in folders:
            folder.mkdir(parents=True)
            mount = ["mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", folder]
            if subprocess.run(mount, capture_output=True).returncode != 0:
                pytest.skip("cannot mount a file system")
            mounts.callback(subprocess.run, ["umount", "--lazy", folder], check=True)
            # The log goes with the mount, and a failure's report needs it.
            mounts.callback(subprocess.run, ["tail", "--verbose", "--lines=100", folder / "log"])
        mounts.callback(kill_users, site.dir.parent)
        site.up(nodes=nodes, **options)
        yield folders
