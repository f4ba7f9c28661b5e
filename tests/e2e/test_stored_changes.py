"""Release 0.2.0 answered an edit before it synced the file, so a crash left such edits in its log.

tests/stored_sites/make_unfinished.py makes the site.
"""

import os

import pytest
from stored_changes import ARCHIVE, BEFORE
from stored_sites import resumed


def lose_the_edits(files):
    """As a power cut does."""
    for name, text in BEFORE.items():
        status = (files / name).stat()
        (files / name).write_text(text)
        (files / name).chmod(0o644)
        os.utime(files / name, ns=(status.st_atime_ns, status.st_mtime_ns))
    (files.parent / "applied").write_bytes(b"")


def make_the_rename(files):
    """As if the server had died a moment later."""
    (files / "draft").rename(files / "report")


@pytest.mark.parametrize("crash", [lose_the_edits, make_the_rename])
def test_answered_edits_and_an_unfinished_rename_are_made_once(unpack, crash):
    site = unpack(ARCHIVE)
    files = site.dir / "storage-0/files"
    crash(files)
    site.run("up")
    resumed(site, "writer")
    site.run("wait", "writer")

    assert {file.name: file.read_text() for file in files.iterdir()} == {
        "table": "01ab45cd89", "notes": "one\ntwo\nthree\n", "report": "report"}
    assert (files / "table").stat().st_mode == 0o100600
