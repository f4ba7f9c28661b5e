"""A storage server's files, as shared with the host's own programs, and as moved by an operator."""

import contextlib
import fcntl
import os
import shutil
import sqlite3
import subprocess

import pytest
from conftest import eventually

MOUNT = ["--mount", "/m=storage-0", "--workdir", "/m"]
TRANSACTION = """
import os, sqlite3, time
db = sqlite3.connect("db", isolation_level=None)
db.execute("create table if not exists t(who)")
db.execute("begin immediate")
db.execute("select * from t").fetchall()
print("held", flush=True)
while True:
    try: os.stat("go"); break
    except FileNotFoundError: time.sleep(0.02)
    except OSError: break
db.execute("insert into t values('durable')")
db.execute("commit")
"""


@pytest.fixture
def files(lone):
    return lone.dir / "storage-0/files"


def begin_transaction(site):
    site.run("run", "--detach", "--name", "p", *MOUNT, "--", "python3", "-c", TRANSACTION)
    site.wait_for_lines("p", 1)


def on_host(files, sql):
    with contextlib.closing(sqlite3.connect(files / "db", timeout=0, isolation_level=None)) as db:
        return db.execute(sql).fetchall()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_what_another_user_has_planted_in_a_common_folder_is_not_written_through(lone, files):
    common = files / "common"
    common.mkdir()
    common.chmod(0o1777)
    (files / "precious").write_text("kept")
    (common / "file").touch()
    for name in ("link", "own"):
        (common / name).symlink_to("../precious")
    for name in ("link", "file"):
        os.chown(common / name, 4321, 4321, follow_symlinks=False)

    for name in ("link", "file"):
        script = f"echo >common/{name}"
        assert "Permission denied" in lone.refusal("run", *MOUNT, "sh", "-c", script)
    script = "cat common/own; rm common/link"
    assert lone.run("run", *MOUNT, "sh", "-c", script).stdout == "kept"
    assert (common / "file").read_text() == ""


def test_a_stopped_server_has_nothing_to_redo(lone):
    lone.run("run", "--detach", *MOUNT, "--", "sh", "-c", "while :; do echo line; done >> log")
    eventually(lambda: lone.query("storage-0", "SELECT 1 FROM intents WHERE object != 0"))
    lone.run("down", "--only", "storage-0")
    assert lone.query("storage-0", "SELECT count(*) FROM intents") == [(0,)]


def test_a_transaction_excludes_the_host_and_outlives_a_crash_and_a_move(lone, files):
    begin_transaction(lone)
    lone.kill("storage-0")
    lone.run("up")
    lone.run("down", "--only", "storage-0")
    (lone.dir / "storage-0").rename(lone.work / "old")
    subprocess.run(["cp", "-a", lone.work / "old", lone.dir / "storage-0"], check=True)
    lone.run("up")
    shutil.rmtree(lone.work / "old")
    with pytest.raises(sqlite3.OperationalError, match="locked"):
        on_host(files, "insert into t values('host')")
    (files / "go").touch()
    lone.run("wait", "p")
    assert on_host(files, "select who from t") == [("durable",)]


def test_a_transaction_fails_if_the_host_committed_while_the_server_was_down(lone, files):
    begin_transaction(lone)
    lone.kill("storage-0")
    lone.run("down", "--only", "storage-0", "--free-locks")
    on_host(files, "insert into t values('host')")
    (files / "go").touch()
    lone.run("up")
    ended = lone.run("wait", "p", check=False)
    assert ended.returncode == 137 and "it lost a file lock on storage-0" in ended.stderr
    assert on_host(files, "select who from t") == [("host",)]


def test_a_program_waits_for_a_lock_of_the_host(lone, files):
    with open(files / "lock", "w") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        lone.run("run", "--detach", "--name", "p", *MOUNT, "--", "sh", "-c",
                 "flock -n lock true; echo $?; flock lock echo mine")
        lone.wait_for_lines("p", 1)
        assert lone.run("logs", "p").stdout == "1\n"
    lone.run("wait", "p")
    assert lone.run("logs", "p").stdout == "1\nmine\n"
