"""The host takes a holder's lock while the lock's server is down.

tests/storage/read_set_test.cc has the many ways to change a file. These need the whole site.
"""

import contextlib
import fcntl
import os
import signal
import socket
import subprocess
import uuid
from collections.abc import Iterator
from pathlib import Path

import pytest
from conftest import Site, children_of, eventually, kill_and_wait
from lost_locks import output_of_loser, wake

# It reads a count under the lock. At a signal it writes the next, by the system call that is named.
HOLDER = """
import errno, fcntl, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
source, target, way = sys.argv[1:]
lock = os.open("/0/lock", os.O_WRONLY | os.O_CREAT)
output = os.open(f"/{target}/invoices", os.O_WRONLY | os.O_APPEND)
for _ in "first", "second":
    fcntl.flock(lock, fcntl.LOCK_EX)
    count = int(open(f"/{source}/count").read())
    print("ready", flush=True)
    signal.sigwait([signal.SIGUSR1])
    try:
        if way == "open":
            output = os.open(f"/{target}/invoices", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(output, b"%d " % (count + 1))
        print("done", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
    fcntl.flock(lock, fcntl.LOCK_UN)
"""
# The server that has the count, the one that gets the invoice, and the way.
ROUTES = [(0, 0, "write"), (0, 1, "write"), (1, 0, "write"), (1, 0, "open"), (1, 1, "write")]


def files(site: Site, server: int) -> Path:
    return site.dir / f"storage-{server}" / "files"


def start_holder(site: Site, source: int, target: int, way: str) -> None:
    site.up(nodes=1, storage=2)
    (files(site, source) / "count").write_text("5")
    (files(site, target) / "invoices").touch()
    site.run("run", "--detach", "--name", "holder", "--mount", "/0=storage-0", "--mount",
             "/1=storage-1", "--", "/usr/bin/python3", "-Sc", HOLDER, source, target, way)
    site.wait_for_lines("holder", 1)


def holders_of_the_lock(site: Site) -> list[int]:
    """Its server, and that one's custodian."""
    server = site.parts()["storage-0"]["pid"]
    return [server, *children_of(server)]


@contextlib.contextmanager
def gap(site: Site, *parts: str) -> Iterator[None]:
    """Those parts are killed, or all. The host has the lock until they start again."""
    site.kill(*parts)
    site.run("down", "--only", "storage-0", "--free-locks")
    with open(files(site, 0) / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield
    site.run("up")


def outcomes(site: Site) -> list[str]:
    """Of its first attempt, and of one under a new lock."""
    for lines in 1, 3:
        site.wait_for_lines("holder", lines)
        site.wait_for_state("holder", "running")
        site.run("kill", "--signal", "USR1", "holder")
    site.run("wait", "holder")
    return site.run("logs", "holder").stdout.split()[1::2]


def assert_is_ended(site: Site, target: int = 0, invoices: str = "") -> None:
    wake(site, "holder")
    assert output_of_loser(site, "holder") == ["ready"]
    assert (files(site, target) / "invoices").read_text() == invoices


@pytest.mark.parametrize("source, target, way", ROUTES)
def test_a_holder_does_not_act_on_what_the_host_has_changed(
        empty_site: Site, source: int, target: int, way: str) -> None:
    start_holder(empty_site, source, target, way)

    with gap(empty_site, "storage-0"):
        (files(empty_site, source) / "count").write_text("6")

    assert_is_ended(empty_site, target)


@contextlib.contextmanager
def as_a_unit(site: Site) -> Iterator[subprocess.Popen[str]]:
    """Starts storage-0 as systemd does, and waits until the units after it could start."""
    address = f"perdure-test-{uuid.uuid4()}"
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind("\0" + address)
        manager.settimeout(60)
        with site.start("serve", "storage", "--name", "storage-0",
                        env={**site.env, "NOTIFY_SOCKET": "@" + address}) as server:
            try:
                assert manager.recv(100) == b"READY=1"
                yield server
            finally:
                server.terminate()


def test_a_server_is_ready_for_systemd_once_it_has_its_locks_though_the_site_is_down(
        empty_site: Site) -> None:
    start_holder(empty_site, 0, 0, "write")
    empty_site.run("down", "--free-locks")

    with as_a_unit(empty_site), open(files(empty_site, 0) / "lock") as lock:
        with pytest.raises(BlockingIOError):
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_a_replicated_server_keeps_no_unit_waiting_for_the_site(empty_site: Site) -> None:
    empty_site.up(nodes=3, queue=0, ledger=0, replicated=True).run("down")

    with as_a_unit(empty_site) as server:
        empty_site.run("up", "--only", "node-*", "--only", "names-*", "--only", "etcd-*")
        assert server.wait() == 0


@pytest.mark.parametrize("source, target, way", ROUTES[1:])
def test_it_goes_on_if_the_host_has_changed_something_else(
        empty_site: Site, source: int, target: int, way: str) -> None:
    start_holder(empty_site, source, target, way)

    for parts in ["storage-0"], []:
        with gap(empty_site, *parts):
            (files(empty_site, source) / "other").write_text("6")

    assert outcomes(empty_site) == ["done", "done"]
    assert (files(empty_site, target) / "invoices").read_text() == "6 6 "


def test_another_server_notices_a_change_from_its_own_outage(empty_site: Site) -> None:
    start_holder(empty_site, 1, 0, "write")

    with gap(empty_site):
        (files(empty_site, 1) / "count").write_text("6")

    assert_is_ended(empty_site)


def test_and_one_that_a_command_makes(empty_site: Site) -> None:
    start_holder(empty_site, 1, 0, "write")

    with gap(empty_site, "storage-0"):
        empty_site.run("storage", "put", "--server", "storage-1", "-", "count", input="6")

    assert_is_ended(empty_site)


def test_a_change_that_waits_through_the_gap_is_checked_too(empty_site: Site) -> None:
    site = empty_site
    start_holder(site, 1, 0, "write")

    with gap(site, "storage-0"):
        site.run("kill", "--signal", "USR1", "holder")
        eventually(lambda: site.json("inspect", "holder")["threads"][0]["waits_in"] == "write")
        (files(site, 1) / "count").write_text("6")

    assert_is_ended(site)


@contextlib.contextmanager
def call_under_way(site: Site) -> Iterator[None]:
    """The holder's locks are confirmed, and its change waits at storage-1, which is frozen."""
    def has_sent() -> bool:
        calls = site.json("inspect", "holder")["calls"]
        return any(call["target"] == "storage-1" for call in calls)

    site.wait_for_state("holder", "running")
    eventually(lambda: not has_sent())
    server = site.parts()["storage-1"]["pid"]
    os.kill(server, signal.SIGSTOP)
    site.run("kill", "--signal", "USR1", "holder")
    eventually(has_sent)
    yield
    os.kill(server, signal.SIGCONT)


@pytest.mark.parametrize("source", [0, 1])
def test_a_change_under_way_to_another_server_does_not_land_after_the_hosts(
        empty_site: Site, source: int) -> None:
    site = empty_site
    start_holder(site, source, 1, "write")
    holders = holders_of_the_lock(site)

    with call_under_way(site), open(files(site, 0) / "lock") as lock:
        kill_and_wait(holders)
        fcntl.flock(lock, fcntl.LOCK_EX)
        (files(site, source) / "count").write_text("6")
        (files(site, 1) / "invoices").write_text("6 ")
    site.run("up")

    assert_is_ended(site, 1, "6 ")


# Two threads write at one cursor. The second waits for the first, which is sent back.
WRITERS = """
import fcntl, os, signal, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
fcntl.flock(os.open("/0/lock", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
output = os.open("/1/out", os.O_WRONLY | os.O_CREAT)
threads = [threading.Thread(target=os.write, args=(output, word)) for word in (b"a ", b"b ")]
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
for thread in threads:
    thread.start()
"""


def test_a_mere_crash_only_delays_it(empty_site: Site) -> None:
    site = empty_site.up(nodes=1, storage=2)
    site.run("run", "--detach", "--name", "holder", "--mount", "/0=storage-0", "--mount",
             "/1=storage-1", "--", "/usr/bin/python3", "-Sc", WRITERS)
    site.wait_for_lines("holder", 1)
    holders = holders_of_the_lock(site)

    with call_under_way(site):
        kill_and_wait(holders)
    site.run("up")

    site.run("wait", "holder")
    assert sorted((files(site, 1) / "out").read_text().split()) == ["a", "b"]


def test_two_sites_that_share_a_root_each_keep_their_locks(make_site, tmp_path: Path) -> None:
    (root := tmp_path / "root").mkdir()
    for name in "first", "second":
        site = make_site().up(nodes=1)
        site.run("down")
        with (site.dir / "site.toml").open("a") as settings:
            settings.write(f'\n[roots]\nstorage-0 = "{root}"\n')
        site.run("up")
        site.run("run", "--detach", "--name", "holder", "--mount", "/m=storage-0", "--lock-term",
                 3600, "--", "flock", f"/m/{name}", "sh", "-c", "echo locked; sleep infinity")
        site.wait_for_lines("holder", 1)

    site.kill("storage-0")

    with open(root / "second") as lock, pytest.raises(BlockingIOError):
        fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    site.run("down")
