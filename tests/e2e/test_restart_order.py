"""A server that the nodes have fenced for a copy which never served restarts by itself."""

import os
import shutil
import signal

from conftest import eventually

SPARE_MACHINE = """
[[machine]]
name = "spare"
rack = "spare"
host = "127.0.0.1"
port = 1
dir = "spare"
parts = ["storage-0"]
"""


def test_a_server_restarts_past_a_copy_that_was_never_admitted(lone):
    lone.run("storage", "put", "-", "notes", input="kept")
    # A replica saves its table as it stops.
    lone.run("down", "--only", "names-0")
    table = (lone.dir / "names-0/cache").read_bytes()
    lone.run("up")
    original = lone.parts()["storage-0"]["pid"]
    moved = lone.dir / "moved.toml"
    moved.write_text((lone.dir / "site.toml").read_text().replace(', "storage-0"', "")
                     + SPARE_MACHINE)
    os.kill(original, signal.SIGSTOP)
    shutil.copytree(lone.dir / "storage-0", lone.dir / "spare/storage-0", symlinks=True)
    lone.run("up", "--site", moved)
    # Only the node's fence is left of the copy's start.
    lone.run("down", "--site", moved)
    (lone.dir / "names-0/cache").write_bytes(table)
    (lone.dir / "node-0/names").unlink(missing_ok=True)
    os.kill(original, signal.SIGCONT)

    lone.run("up")

    eventually(lambda: "was not admitted; restarting" in (lone.dir / "storage-0/log").read_text())
    lone.run("run", "--name", "reader", "--mount", "/m=storage-0", "--", "cat", "/m/notes")
    assert lone.run("logs", "reader").stdout == "kept"
    assert lone.parts()["storage-0"]["pid"] == original
