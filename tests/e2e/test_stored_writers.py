"""Release 0.2.0 let a write on a mount return before its answer. Processes that it left with such
writes must carry on: those that were unanswered land once, and those that failed are still told of.

tests/stored_sites/make_writers.py has stored them.
"""

import itertools
import os
import subprocess

import pytest
from conftest import ROOT
from test_stored_fleets import SiteApart

ARCHIVE = ROOT / "tests/stored_sites/writers/0.2.0.tar.xz"
LETTERS = "abcdefghijklmnopqrstuvwxyz"
# For each way of writer.c: what the program then has in its two files.
STORED = {"unanswered": (LETTERS + "!", "one two"), "child": (LETTERS + "!", "one two"),
          "copy": ("copied!", "two"), "failed": ("!", "two"), "doomed": ("!", "two"),
          "unchecked": ("", "")}
# Each runs with a grant and with none. At the crash its writes were in the log, or in a checkpoint.
NAMES = ["-".join(parts) for parts in itertools.product(
    STORED, ["grant", "plain"], ["logged", "saved"])]
# It has not been told of a failed write, and passes upgrade points once it gets SIGUSR1.
UPGRADABLE = "upgradable"

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def lines_of(name):
    """What it prints from its first write on. `too far` is this release's write, and fails."""
    way, rights, _ = name.split("-")
    later = "File too large" if way in ("failed", "doomed", "unchecked") else "done"
    # With a grant it was still blocked in that write at the crash, so the write itself fails.
    write, remove = (later, "done") if rights == "grant" and way != "failed" else ("done", later)
    if way == "unchecked":
        return [f"write: {write}"]
    return [f"write: {write}", f"remove: {remove}", f"sync: {later}", "too far: File too large",
            "more: done", "close: done"]


def unpack(site, folder):
    subprocess.run(["tar", "-xf", ARCHIVE], cwd=folder, check=True)
    site.mount()


def resume(site):
    site.run("up")
    first = site.wait_for(NAMES[0], lambda process: process["state"] != "resuming")
    if "Resume it on a machine like" in (first["reason"] or ""):
        pytest.skip(first["reason"])


def test_an_upgrade_that_would_hide_a_failed_write_is_refused(tmp_path):
    with SiteApart(tmp_path) as site:
        unpack(site, tmp_path)
        resume(site)
        site.run("kill", "--signal", "USR1", UPGRADABLE)

        assert "to a mount has failed" in site.refusal("upgrade", UPGRADABLE, "--", "/bin/true")

        assert site.processes()[UPGRADABLE]["state"] == "running"


@pytest.mark.parametrize("crashes_again", [False, True])
def test_writes_that_an_old_release_left_behind_are_made_once_or_told_of(tmp_path, crashes_again):
    with SiteApart(tmp_path) as site:
        unpack(site, tmp_path)
        if crashes_again:
            # They are converted with their writes still unanswered, and saved so.
            site.run("up", "--except", "storage-0")
            site.run("checkpoint", *NAMES)
            site.kill()
        resume(site)

        site.run("kill", "--yes", "--signal", "USR2", *NAMES)

        for name in NAMES:
            way, folder = name.split("-")[0], site.dir / "storage-0/files" / name
            status = site.run("wait", name, check=False).returncode
            lines = site.run("logs", name).stdout.splitlines()
            lines.remove("ready: done")
            assert (status, lines) == (74 if way == "unchecked" else 0, lines_of(name)), name
            assert ((folder / "file").read_text(), (folder / "log").read_text()) == STORED[way]
            assert (folder / "original").exists() == ("remove: done" not in lines)
