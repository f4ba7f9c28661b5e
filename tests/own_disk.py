"""A disk for one worker of the tests: ext4 on a loop device whose blocks are in memory.

Its free space is its own, and its syncs wait for nobody else's. Above the device it is a real
file system, with a journal, inode generations and extended attributes.
"""

import contextlib
import ctypes
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

MEMORY = Path("/dev/shm")
# Only the blocks that are in use take memory.
DISK_BYTES = 64 << 30
MEMORY_BYTES_FOR_A_WORKER = 3 << 30
# Sites note their disks here, and drop the notes of any disk that they cannot see.
NOTES = Path("/var/tmp")
CLONE_NEWNS = 0x20000


def has_memory() -> bool:
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
    return shutil.disk_usage(MEMORY).total >= (workers + 1) * MEMORY_BYTES_FOR_A_WORKER


def mount(folder: Path) -> bool:
    """It is mounted in a new mount namespace, so it goes with the worker even after a kill."""
    if os.geteuid() != 0 or not has_memory() or ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        return False
    with tempfile.NamedTemporaryFile(dir=MEMORY, prefix="perdure-disk-") as image:
        image.truncate(DISK_BYTES)
        steps = (["mount", "--make-rslave", "/"],
                 ["/sbin/mkfs.ext4", "-q", "-J", "size=64", "-E", "lazy_itable_init", image.name],
                 ["mount", "-o", "loop,discard,noinit_itable", image.name, str(folder)])
        return all(subprocess.run(step).returncode == 0 for step in steps)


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


def remove(folder: Path) -> None:
    """It enters no file system that a test has left mounted there."""
    if os.geteuid() != 0:
        subprocess.run(["chmod", "-fR", "u+rwX", folder])
    subprocess.run(["rm", "-rf", "--one-file-system", folder], stderr=subprocess.DEVNULL)
