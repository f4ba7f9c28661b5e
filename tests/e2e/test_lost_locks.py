"""A process that has lost a lock on one server, and would change something on another."""

import fcntl
import socket

import pytest
from conftest import BUILD, eventually
from payments import open_accounts
from test_python_signals import frozen

HOLDER = """
import errno, fcntl, os, signal, socket, sys
sys.path.insert(0, "/locks")
import perdure
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ledger = perdure.Ledger.open("ledger-0")
data = os.open("/data/count", os.O_WRONLY | os.O_CREAT)
lock = os.open("/locks/lock", os.O_WRONLY | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
ledger.start_transfer("customer", "carrier", 1).wait()
print("locked", flush=True)
signal.sigwait([signal.SIGUSR1])
def attempt(change):
    try:
        change()
    except OSError as error:
        return errno.errorcode[error.errno]
    return "done"
changes = [lambda: ledger.start_transfer("customer", "carrier", 1).wait(),
           lambda: ledger.transfer("customer", "carrier", 1),
           lambda: os.write(data, b"1"),
           lambda: socket.socket().connect(("127.0.0.1", int(sys.argv[1]))),
           lambda: os.ftruncate(data, 1),
           lambda: os.close(os.open("/data/new", os.O_WRONLY | os.O_CREAT))]
print(*map(attempt, changes))
os.close(lock)
print(*map(attempt, changes))
fcntl.flock(os.open("/locks/lock", os.O_WRONLY), fcntl.LOCK_EX)
print(*map(attempt, changes))
"""


@pytest.fixture
def port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener.getsockname()[1]


@pytest.mark.parametrize("is_taken", [True, False])
def test_it_changes_nothing_elsewhere_until_it_lets_go(empty_site, port, is_taken):
    site = open_accounts(empty_site.up(nodes=1, storage=2))
    site.run("storage", "mkdir", "--server", "storage-0", "perdure")
    for file in (BUILD / "python" / "perdure").glob("*.*"):
        site.run("storage", "put", "--server", "storage-0", file, "perdure/")
    mounts = ["--mount", "/locks=storage-0", "--mount", "/data=storage-1"]
    site.run("run", "--detach", "--name", "holder", "--lock-term", 1, "--grant", "ledger-0",
             *mounts, "--", "/usr/bin/python3", "-c", HOLDER, port)
    site.wait_for_lines("holder", 1)
    site.run("pause", "holder")
    if is_taken:
        site.run("run", *mounts, "--", "flock", "/locks/lock", "true")

    site.run("resume", "--detach", "holder")
    site.wait_for_state("holder", "running")
    site.run("kill", "--signal", "USR1", "holder")

    site.run("wait", "holder")
    _, holding, afterwards, anew = site.run("logs", "holder").stdout.splitlines()
    assert holding.split() == ["EIO" if is_taken else "done"] * 6
    # A write that is only repeated may come from a buffer.
    assert afterwards.split() == ["done"] * 2 + ["EIO" if is_taken else "done"] + ["done"] * 3
    assert anew.split() == ["done"] * 6


LATE_HOLDER = """
import errno, fcntl, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
data = os.open("/data/count", os.O_WRONLY | os.O_CREAT)
lock = os.open("/locks/lock", os.O_WRONLY | os.O_CREAT)
print("opened", flush=True)
signal.sigwait([signal.SIGUSR1])
try:
    fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.write(data, b"1")
    print("done")
except OSError as error:
    print(errno.errorcode[error.errno])
"""


def test_a_grant_that_is_read_after_a_resume_may_have_lapsed(empty_site):
    site = empty_site.up(nodes=1, storage=2)
    mounts = ["--mount", "/locks=storage-0", "--mount", "/data=storage-1"]
    site.run("run", "--detach", "--name", "first", "--lock-term", 1, *mounts, "--",
             "/usr/bin/python3", "-c", LATE_HOLDER)
    site.wait_for_lines("first", 1)
    with frozen(site, "storage-0"):
        site.run("kill", "--signal", "USR1", "first")
        eventually(lambda: site.json("inspect", "first")["threads"][0]["waits_in"] == "flock")
        site.run("pause", "first")
    site.run("run", "--detach", "--name", "second", *mounts, "--",
             "flock", "/locks/lock", "sh", "-c", "echo locked; sleep infinity")
    site.wait_for_lines("second", 1)

    site.run("resume", "--detach", "first")

    site.run("wait", "first")
    # The second is the answer if the pause came before the request had left the node.
    assert site.run("logs", "first").stdout.split()[-1] in ("EIO", "EAGAIN")


BUSY_HOLDER = """
import errno, fcntl, os
lock = os.open("/locks/lock", os.O_WRONLY | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
data = os.open("/data/count", os.O_WRONLY | os.O_CREAT)
print("locked", flush=True)
try:
    while True:
        os.write(data, b"1")
        os.fstat(data)
except OSError as error:
    print(errno.errorcode[error.errno])
"""


def test_a_holder_that_runs_on_without_its_locks_server_stops_changing_others(empty_site):
    site = empty_site.up(nodes=1, storage=2)
    site.run("run", "--detach", "--name", "holder", "--lock-term", 1, "--mount", "/locks=storage-0",
             "--mount", "/data=storage-1", "--", "/usr/bin/python3", "-c", BUSY_HOLDER)
    site.wait_for_lines("holder", 1)
    site.kill("storage-0")
    site.wait_for("holder", lambda process: "storage-0" in (process.get("waiting_for") or ""))

    with open(site.dir / "storage-0" / "files" / "lock") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        before = site.run("storage", "cat", "--server", "storage-1", "count").stdout
        site.run("up")
        site.run("wait", "holder")

    assert site.run("logs", "holder").stdout.split() == ["locked", "EIO"]
    assert site.run("storage", "cat", "--server", "storage-1", "count").stdout == before


THREADED_HOLDER = """
import errno, fcntl, os, signal, sys, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
def change():
    signal.sigwait([signal.SIGUSR1])
    try:
        os.mkdir("/data/made")
        print("done")
    except OSError as error:
        print(errno.errorcode[error.errno])
other = threading.Thread(target=change)
other.start()
lock = os.open("/locks/lock", os.O_WRONLY | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
print("locked", flush=True)
if sys.argv[1] == "guarded":
    other.join()
else:
    signal.sigwait([signal.SIGUSR2])
os.close(lock)
"""


@pytest.mark.parametrize("work, outcome", [("guarded", "EIO"), ("unrelated", "done")])
def test_another_thread_goes_on_only_if_the_taker_lets_go_without_it(empty_site, work, outcome):
    site = empty_site.up(nodes=1, storage=2)
    mounts = ["--mount", "/locks=storage-0", "--mount", "/data=storage-1"]
    site.run("run", "--detach", "--name", "holder", "--lock-term", 1, *mounts, "--",
             "/usr/bin/python3", "-c", THREADED_HOLDER, work)
    site.wait_for_lines("holder", 1)
    site.run("pause", "holder")
    site.run("run", *mounts, "--", "flock", "/locks/lock", "true")
    site.run("resume", "--detach", "holder")
    site.wait_for_state("holder", "running")

    site.run("kill", "--signal", "USR1", "holder")
    if work == "unrelated":
        eventually(lambda: "mkdir" in [thread["waits_in"] for thread
                                       in site.json("inspect", "holder")["threads"]])
        site.run("kill", "--signal", "USR2", "holder")

    site.run("wait", "holder")
    assert site.run("logs", "holder").stdout.split() == ["locked", outcome]
