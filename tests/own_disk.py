"""A disk for one worker of the tests: ext4 on a loop device whose blocks are in memory.

Its free space is its own, and its syncs wait for nobody else's. Above the device it is a real
file system, with a journal, inode generations and extended attributes. A second disk has a
drive that takes time to flush, so that a crash can fall between a write and its sync.
"""

import contextlib
import ctypes
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from known_issues.lib.faulty_disks import build_cache_disk

MEMORY = Path("/dev/shm")
# Only the blocks that are in use take memory.
DISK_BYTES = 64 << 30
MEMORY_BYTES_FOR_A_WORKER = 3 << 30
# Sites note their disks here, and drop the notes of any disk that they cannot see.
NOTES = Path("/var/tmp")
CLONE_NEWNS = 0x20000
# ext4 flushes once for a sync of data in place, and twice for one that goes through its journal.
FLUSH_US = int(os.environ.get("PERDURE_FLUSH_US", 500))


def has_memory() -> bool:
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    return shutil.disk_usage(MEMORY).total >= (workers + 1) * MEMORY_BYTES_FOR_A_WORKER


@contextlib.contextmanager
def new_image() -> Iterator[str]:
    """Its blocks last for as long as somebody has it open."""
    with tempfile.NamedTemporaryFile(dir=MEMORY, prefix="perdure-disk-") as image:
        image.truncate(DISK_BYTES)
        subprocess.run(["/sbin/mkfs.ext4", "-q", "-J", "size=64", "-E", "lazy_itable_init",
                        image.name], check=True)
        yield image.name


def mount_image(image: str, folder: Path) -> bool:
    options = "loop,discard,noinit_itable"
    return subprocess.run(["mount", "-c", "-o", options, image, folder]).returncode == 0


def mount(folder: Path) -> bool:
    """It is mounted in a new mount namespace, so it goes with the worker even after a kill."""
    if os.geteuid() != 0 or not has_memory() or ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        return False
    if subprocess.run(["mount", "--make-rslave", "/"]).returncode != 0:
        return False
    with new_image() as image:
        return mount_image(image, folder)


def unmount(folder: Path) -> None:
    subprocess.run(["umount", "--lazy", folder], check=True)


@contextlib.contextmanager
def own_disk(needed: list[Path]) -> Iterator[Path]:
    """A new temporary folder that any user may write to. The same disk also covers /var/tmp.

    It is a plain folder on the machine's disk without root, loop devices or enough memory, or if
    one of the `needed` paths would be covered."""
    with contextlib.ExitStack() as stack:
        folder = Path(tempfile.mkdtemp(prefix="perdure-tests-")).resolve()
        stack.callback(remove, folder)
        would_cover = any(path.resolve().is_relative_to(NOTES) for path in [folder, *needed])
        if not would_cover and mount(folder):
            stack.callback(unmount, folder)
            (notes := folder / "var-tmp").mkdir()
            notes.chmod(0o1777)
            subprocess.run(["mount", "--bind", notes, NOTES], check=True)
            stack.callback(unmount, NOTES)
        folder.chmod(0o1777)
        yield folder


@contextlib.contextmanager
def slow_disk(disk: Path) -> Iterator[Path]:
    """A disk beside `disk`, which `own_disk` gave, each of whose flushes takes FLUSH_US.

    If `disk` is a plain folder it has the machine's own syncs, and serves as it is."""
    if not disk.is_mount():
        yield disk
        return
    program, served, folder = disk / "drive", disk / "drive-files", disk / "slow"
    build_cache_disk(str(program))
    served.mkdir()
    folder.mkdir()
    with contextlib.ExitStack() as stack:
        with new_image() as image:
            # It has mounts of its own. As the last to leave ours, it would wait for itself.
            drive = stack.enter_context(subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", "unshare", "--mount", program, image, served,
                 str(FLUSH_US)], stdout=subprocess.PIPE, text=True, start_new_session=True))
            stack.callback(drive.kill)
            assert drive.stdout.readline() == "ready\n", "the slow drive needs /dev/fuse"
        assert mount_image(f"/proc/{drive.pid}/root{served}/disk", folder)
        stack.callback(unmount, folder)
        folder.chmod(0o1777)
        yield folder


def remove(folder: Path) -> None:
    """It enters no file system that a test has left mounted there."""
    if os.geteuid() != 0:
        subprocess.run(["chmod", "-fR", "u+rwX", folder])
    subprocess.run(["rm", "-rf", "--one-file-system", folder], stderr=subprocess.DEVNULL)
