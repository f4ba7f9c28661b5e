"""What a file lock does while its pinned server is down."""

import contextlib
import fcntl
import os
import shutil
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import PATIENCE_S, children_of, eventually, kill_and_wait
from lock_holders import LOCK, go_on, last_words, start
from lost_locks import output_of_loser, resume, wake

HOLDER = LOCK + """
hold()
print(attempt(lambda: os.write(lock, b"mine")))
"""


@pytest.fixture
def site(empty_site):
    return empty_site.up(nodes=1)


def host_can_lock(site) -> bool:
    with open(site.dir / "storage-0/files/lock") as lock:
        try:
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


def custodian_of(site) -> int:
    """The server's child, once that has the lock's descriptor."""
    server = site.parts()["storage-0"]["pid"]

    def look() -> int | None:
        for child in children_of(server):
            with contextlib.suppress(FileNotFoundError):  # It closes others as it starts.
                # Until its exec, it has all of the server's descriptors.
                if b"keep-locks" not in Path(f"/proc/{child}/cmdline").read_bytes():
                    continue
                if "lock" in [link.readlink().name for link in Path(f"/proc/{child}/fd").iterdir()]:
                    return child
        return None
    return eventually(look)


@pytest.mark.parametrize("term", [["--lock-term", 3600], []])
def test_it_keeps_the_host_out_through_each_crash_until_a_down(site, term):
    start(site, HOLDER, *term)
    for _ in range(2):
        site.kill("storage-0")
        assert not host_can_lock(site)
        site.run("up")
        site.run("storage", "ls")
    site.kill("storage-0")
    site.run("down", "--only", "storage-0")
    assert host_can_lock(site)

    site.run("up")
    go_on(site)

    assert last_words(site) == ["done"]
    eventually(lambda: host_can_lock(site))


@pytest.mark.parametrize("change", [
    'os.write(lock, b"half")', 'os.mkdir("/m/half")',
    'os.write(os.open("/perdure/journal/j", os.O_WRONLY | os.O_CREAT), b"half")'
], ids=["write", "name", "elsewhere"])
def test_a_down_keeps_the_host_from_half_done_work_unless_it_is_told_otherwise(site, change):
    start(site, HOLDER.replace("hold()", f"{change}\nhold()"))
    for only in ["--only", "storage-0"], []:
        assert "--free-locks" in site.run("down", *only).stderr
        assert not host_can_lock(site)
        site.run("up")
        site.run("storage", "ls")

    assert "--free-locks" not in site.run("down", "--free-locks").stderr
    assert host_can_lock(site)

    site.run("up")
    site.run("storage", "ls")
    site.run("down", "--only", "storage-0")
    assert not host_can_lock(site)
    site.run("up")
    go_on(site)
    assert last_words(site) == ["done"]


def test_a_down_frees_a_lock_that_was_taken_after_the_last_change(site):
    start(site, LOCK + """
os.write(lock, b"whole")
fcntl.flock(lock, fcntl.LOCK_UN)
fcntl.flock(lock, fcntl.LOCK_EX)
hold()
""")

    site.run("down", "--only", "storage-0")

    assert host_can_lock(site)


def test_a_start_with_another_root_ends_the_custodian_of_the_last(site):
    start(site, HOLDER.replace("hold()", 'os.write(lock, b"half")\nhold()'))
    site.run("down", "--only", "storage-0")
    (files := site.dir / "storage-0/files").rename(old := site.work / "old")
    subprocess.run(["cp", "-a", old, files], check=True)

    site.run("up")

    with open(old / "lock") as lock:
        subprocess.run(["flock", "0"], stdin=lock, check=True, timeout=PATIENCE_S)


def test_the_custodian_follows_a_folder_that_was_copied_and_then_removed(site):
    (root := site.work / "root").mkdir()
    site.run("down")
    with open(site.dir / "site.toml", "a") as site_file:
        site_file.write(f'\n[roots]\nstorage-0 = "{root}"\n')
    site.run("up")
    start(site, HOLDER.replace("hold()", 'os.write(lock, b"half")\nhold()'))
    site.run("down", "--only", "storage-0")
    (folder := site.dir / "storage-0").rename(old := site.work / "old")
    subprocess.run(["cp", "-a", old, folder], check=True)
    site.run("up")
    site.run("storage", "ls")
    shutil.rmtree(old)

    assert "--free-locks" in site.run("down", "--only", "storage-0").stderr
    with open(root / "lock") as lock, pytest.raises(BlockingIOError):
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)

    site.run("up")
    go_on(site)
    assert last_words(site) == ["done"]


def test_a_retirement_says_how_to_end_the_custodian(site):
    start(site, HOLDER)
    site.kill("storage-0")

    said = site.run("server", "retire", "storage-0", "--yes").stdout
    assert not host_can_lock(site)
    site.run(*said.split("`")[1].split()[1:])

    assert host_can_lock(site)


@pytest.mark.parametrize("call", ["flock", "lockf"])
def test_a_waiter_of_the_host_takes_an_expired_lock(site, call):
    start(site, HOLDER.replace("flock", call), "--lock-term", 1)
    site.run("pause", "first")

    waiter = f"import fcntl; fcntl.{call}(open('lock', 'a'), fcntl.LOCK_EX)"
    subprocess.run([sys.executable, "-c", waiter], cwd=site.dir / "storage-0/files", check=True,
                   timeout=PATIENCE_S)

    resume(site, "first")
    assert output_of_loser(site, "first") == ["ready"]


READER = LOCK + """
print(open("/m/weather").read(), end=" ")
hold()
print("mine")
hold()
print(attempt(lambda: os.write(lock, b"mine")))
"""


def test_unbroken_custody_is_no_gap(site):
    """Nobody could take the lock, so the lock does not guard what the host has changed."""
    (weather := site.dir / "storage-0/files/weather").write_text("rain")
    start(site, READER)
    custodian_of(site)
    site.kill("storage-0")
    weather.write_text("sun")
    go_on(site)
    site.wait_for_lines("first", 3)  # Its output does not wait for the server.

    site.run("up")
    go_on(site)

    assert last_words(site) == ["done"]


@pytest.mark.parametrize("only", [["--only", "storage-0"], []])
def test_a_holder_with_no_term_prints_nothing_after_a_loss_in_a_gap(site, only):
    (weather := site.dir / "storage-0/files/weather").write_text("rain")
    start(site, READER)
    site.run("down", *only)
    weather.write_text("sun")

    site.run("up")
    site.run("storage", "ls")
    wake(site, "first")

    assert output_of_loser(site, "first") == ["rain ready"]


def test_a_resumed_holder_prints_nothing_while_the_server_that_took_its_lock_is_down_again(site):
    (weather := site.dir / "storage-0/files/weather").write_text("rain")
    start(site, READER)
    site.run("pause", "first")
    site.run("down", "--only", "storage-0")
    weather.write_text("sun")
    site.run("up")
    site.run("storage", "ls")
    site.run("down", "--only", "storage-0")

    resume(site, "first")
    go_on(site)
    site.wait_for("first", lambda process: "storage-0" in (process.get("waiting_for") or "")
                  or "mine" in site.run("logs", "first").stdout)
    site.run("up")

    assert output_of_loser(site, "first") == ["rain ready"]


def test_a_custodian_ends_once_its_servers_folder_is_deleted(site):
    start(site, HOLDER)
    custodian_of(site)
    site.kill("storage-0")
    assert not host_can_lock(site)

    (site.dir / "storage-0/custody").unlink()

    eventually(lambda: host_can_lock(site))


def test_it_lets_the_host_in_after_its_term(site):
    start(site, HOLDER, "--lock-term", 1)

    site.kill("storage-0")

    eventually(lambda: host_can_lock(site))


def test_a_custodian_that_dies_or_hangs_is_replaced_and_costs_no_lock(site):
    start(site, HOLDER, "--lock-term", 3600)
    kill_and_wait([custodian_of(site)])
    os.kill(custodian_of(site), signal.SIGSTOP)
    site.kill("storage-0")
    assert not host_can_lock(site)

    site.run("up")
    go_on(site)

    assert last_words(site) == ["done"]


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM], ids=["tcp", "udp"])
def test_its_holders_socket_is_full_until_the_server_is_back(site, kind):
    with socket.socket(type=kind) as peer:
        peer.bind(("127.0.0.1", 0))
        peer.settimeout(PATIENCE_S)
        if kind == socket.SOCK_STREAM:
            peer.listen()
        start(site, f"""
import select, socket
line = socket.socket(type={int(kind)})
line.connect({peer.getsockname()})
line.setblocking(False)
edges = select.epoll()
edges.register(line, select.EPOLLOUT | select.EPOLLET)
edges.poll(){LOCK}
hold()
print(attempt(lambda: line.send(b"early")), len(select.select([], [line], [], 0)[1]))
while edges.poll() and attempt(lambda: line.send(b"late")) == "EAGAIN": pass
""")
        site.kill("storage-0")
        go_on(site)
        eventually(lambda: site.run("logs", "first").stdout.count("\n") == 2)

        site.run("up")

        assert last_words(site) == ["EAGAIN", "0"]
        with peer.accept()[0] if kind == socket.SOCK_STREAM else peer as line:
            assert line.recv(100) == b"late"
