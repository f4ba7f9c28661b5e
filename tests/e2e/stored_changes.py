"""What the stored site with unfinished changes holds."""

from conftest import ROOT

ARCHIVE = ROOT / "tests/stored_sites/unfinished/0.2.0.tar.xz"
BEFORE = {"table": "0123456789", "notes": "one\n", "draft": "an old draft"}
