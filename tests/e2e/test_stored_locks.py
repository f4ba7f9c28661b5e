"""The locks that an earlier release left held at a crash. tests/stored_sites/make_locks.py says
what each of their holders has read, and is about to write."""

import errno
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import ROOT, Site
from lost_locks import wake
from stored_sites import resumed

ARCHIVE = ROOT / "tests/stored_sites/locks/0.2.0.tar.xz"
COUNTS = {"beside": "storage-0/files/beside/count", "within": "storage-0/files/within/count",
          "elsewhere": "storage-1/files/count"}

pytestmark = pytest.mark.parametrize("unpack", [Site], indirect=True)


@pytest.fixture
def stored(unpack: Callable[[Path], Site]) -> Site:
    return unpack(ARCHIVE)


def finish(site: Site, name: str) -> int:
    resumed(site, name)
    site.run("kill", "--signal", "USR1", name)
    return site.run("wait", name, check=False).returncode


def test_a_reader_of_the_host_is_refused_only_what_changed_while_it_was_away(stored: Site) -> None:
    stored.run("up")
    for name, status in (("reader", 0), ("stale-reader", errno.ENOLCK)):
        stored.run("resume", "--detach", name)
        assert finish(stored, name) == status, name


def test_their_holders_carry_on_even_through_another_crash(stored: Site) -> None:
    stored.run("up")
    for name in COUNTS:
        resumed(stored, name)
    stored.kill()
    stored.run("up")

    for name, count in COUNTS.items():
        assert (finish(stored, name), (stored.dir / count).read_text()) == (0, "6"), name


def test_none_overwrites_what_the_host_has_changed_since(stored: Site) -> None:
    for name in ("beside", "within"):
        (stored.dir / COUNTS[name]).write_text("17")
    stored.run("up")

    for name in ("beside", "within"):
        wake(stored, name)
        # An old holder keeps its lock, and is only refused the write, if it has no read set.
        ended = stored.wait_for_state(name, "exited")
        assert ("it lost a file lock" in (ended["reason"] or "")
                or ended["exit_status"] in (errno.EIO, errno.ESTALE)), ended
        assert (stored.dir / COUNTS[name]).read_text() == "17"
