"""The locks that an earlier release left held at a crash. tests/stored_sites/make_locks.py says
what each of their holders has read, and is about to write."""

import errno
import tarfile
from collections.abc import Callable
from pathlib import Path

import pytest
from conftest import ROOT, Site
from test_stored_sites import resumed, unpack  # noqa: F401

ARCHIVE = ROOT / "tests/stored_sites/locks/0.2.0.tar.xz"
COUNTS = {"beside": "storage-0/files/beside/count", "within": "storage-0/files/within/count",
          "elsewhere": "storage-1/files/count"}

pytestmark = pytest.mark.parametrize("unpack", [Site], indirect=True)


@pytest.fixture
def stored(unpack: Callable[[Path], Site]) -> Site:  # noqa: F811
    return unpack(ARCHIVE)


def finish(site: Site, name: str) -> int:
    resumed(site, name)
    site.run("kill", "--signal", "USR1", name)
    return site.run("wait", name, check=False).returncode


def has_changed_since_the_crash(file: Path) -> bool:
    with tarfile.open(ARCHIVE) as archive:
        return file.stat().st_ctime > max(member.mtime for member in archive)


def test_their_holders_carry_on_even_through_another_crash(stored: Site) -> None:
    stored.run("up")
    # It reads this host's own file, which the install of any package may have changed.
    is_refused = has_changed_since_the_crash(Path("/etc/group"))
    assert finish(stored, "reader") == (errno.ENOLCK if is_refused else 0)
    stored.kill()
    stored.run("up")

    for name, count in COUNTS.items():
        assert (finish(stored, name), (stored.dir / count).read_text()) == (0, "6"), name


def test_none_overwrites_what_the_host_has_changed_since(stored: Site) -> None:
    for name in ("beside", "within"):
        (stored.dir / COUNTS[name]).write_text("17")
    stored.run("up")

    for name in ("beside", "within"):
        assert finish(stored, name) in (errno.EIO, errno.ESTALE), name
        assert (stored.dir / COUNTS[name]).read_text() == "17"
