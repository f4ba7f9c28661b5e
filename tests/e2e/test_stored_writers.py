"""Release 0.2.0 let a write on a mount return before its answer. Processes that it left with such
writes must carry on once those have landed. One whose write failed untold is ended.

tests/stored_sites/make_writers.py has stored them.
"""

import os
import signal
import subprocess

import pytest
from stored_fleets import SiteApart
from stored_writers import ARCHIVE, NAMES, STORED, UPGRADABLE

FAILING = [name for name in NAMES if not name.startswith(tuple(STORED))]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def unpack(site, folder):
    subprocess.run(["tar", "-xf", ARCHIVE], cwd=folder, check=True)
    site.mount()


def check_ended(site: SiteApart, name: str) -> None:
    """It has done nothing since the write that failed, and so has not removed its only copy."""
    assert site.run("wait", name, check=False).returncode == 128 + signal.SIGKILL, name
    assert "a write to a mount failed: File too large" in site.processes()[name]["reason"], name
    assert set(site.run("logs", name).stdout.splitlines()) <= {
        "ready: done", "write: done", "write: File too large"}, name
    folder = site.dir / "storage-0/files" / name
    assert {file.name: file.read_text() for file in folder.iterdir()} == {
        "file": "", "log": "", "original": "the only copy"}, name


@pytest.mark.parametrize("crashes_again", [False, True])
def test_writes_that_an_old_release_left_behind_are_made_once_or_end_it(tmp_path, crashes_again):
    with SiteApart(tmp_path) as site:
        unpack(site, tmp_path)
        if crashes_again:
            # They are converted with their writes still unanswered, and saved so.
            site.run("up", "--except", "storage-0")
            site.run("checkpoint", *(name for name in NAMES if not name.startswith("failed")))
            site.kill()
        site.run("up")

        for name in [*FAILING, UPGRADABLE]:
            check_ended(site, name)
        sound = [name for name in NAMES if name not in FAILING]
        site.run("kill", "--yes", "--signal", "USR2", *sound)

        for name in sound:
            way, folder = name.split("-")[0], site.dir / "storage-0/files" / name
            assert site.run("wait", name, check=False).returncode == 0, name
            # `too far` is this release's write, and fails.
            assert site.run("logs", name).stdout.splitlines() == [
                "ready: done", "write: done", "remove: done", "sync: done",
                "too far: File too large", "more: done", "close: done"], name
            assert ((folder / "file").read_text(), (folder / "log").read_text()) == STORED[way]
            assert not (folder / "original").exists()
