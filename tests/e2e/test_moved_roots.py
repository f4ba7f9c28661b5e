"""A mount under a root that site.toml names, which is changed while the site is down."""

import os
import shutil
import subprocess
import time

import pytest

WATCHER = """
import errno, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
print(os.listdir("/spool"), flush=True)
signal.sigwait([signal.SIGUSR1])
try: print(*os.listdir("/spool"))
except OSError as error: print(errno.errorcode[error.errno])
"""


def copy_the_root(root):
    subprocess.run(["cp", "--archive", root, f"{root}.new"], check=True)
    shutil.rmtree(root)
    os.rename(f"{root}.new", root)


def replace_the_folder(root):
    (root / "spool").rename(root / "archive" / "spool")
    (root / "spool").mkdir()


@pytest.mark.parametrize("change, expected",
                         [(copy_the_root, "job"), (replace_the_folder, "ESTALE")])
def test_a_mount_goes_on_in_a_copy_of_its_root_but_in_no_other_folder(lone, change, expected):
    root = lone.work / "exports"
    for name in ("spool", "archive"):
        (root / name).mkdir(parents=True)
    lone.run("down")
    with open(lone.dir / "site.toml", "a") as site_file:
        site_file.write(f'\n[roots]\nstorage-0 = "{root}"\n')
    lone.run("up")
    lone.run("run", "--detach", "--name", "watcher", "--mount", "/spool=storage-0:spool", "--",
             "/usr/bin/python3", "-c", WATCHER)
    lone.wait_for_lines("watcher", 1)
    lone.run("down")

    change(root)
    (root / "spool" / "job").touch()
    # So the server cannot know the folder for a copy.
    os.utime(root / "spool", (time.time() + 3600,) * 2)
    lone.run("up")

    lone.run("kill", "--signal", "USR1", "watcher")
    lone.run("wait", "watcher")
    assert lone.run("logs", "watcher").stdout.split() == ["[]", expected]
