"""A process that has lost a lock on one server, and would change something on another."""

import fcntl
import shutil
import socket

import pytest
from conftest import BUILD, Site, eventually, frozen
from lost_locks import output_of_loser, resume, wake
from payments import open_accounts

MOUNTS = ["--mount", "/locks=storage-0", "--mount", "/data=storage-1"]
HOLDER = """
import errno, fcntl, os, socket, sys, time
sys.path.insert(0, "/locks")
import perdure
ledger = perdure.Ledger.open("ledger-0")
data = os.open("/data/count", os.O_WRONLY | os.O_CREAT)
lock = os.open("/locks/lock", os.O_WRONLY | os.O_CREAT)
fcntl.flock(lock, fcntl.LOCK_EX)
ledger.start_transfer("customer", "carrier", 1).wait()
# It acts at once after its resume, so that its own call is what finds the loss.
resumes = perdure.status().resumes
print("locked", flush=True)
while perdure.status().resumes == resumes:
    time.sleep(0.005)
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
first = int(sys.argv[2])
print(*map(attempt, changes[first:] + changes[:first]))
os.close(lock)
print(*map(attempt, changes))
"""


@pytest.fixture
def port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        yield listener.getsockname()[1]


@pytest.mark.parametrize("is_taken, first", [(False, 0), *[(True, first) for first in range(6)]])
def test_it_changes_nothing_elsewhere(empty_site, port, is_taken, first):
    site = open_accounts(empty_site.up(nodes=1, storage=2))
    site.run("storage", "mkdir", "--server", "storage-0", "perdure")
    for file in (BUILD / "python" / "perdure").glob("*.*"):
        site.run("storage", "put", "--server", "storage-0", file, "perdure/")
    site.run("run", "--detach", "--name", "holder", "--lock-term", 1, "--grant", "ledger-0",
             *MOUNTS, "--", "/usr/bin/python3", "-c", HOLDER, port, first)
    site.wait_for_lines("holder", 1)
    site.run("pause", "holder")
    if is_taken:
        site.run("run", *MOUNTS, "--", "flock", "/locks/lock", "true")

    resume(site, "holder")

    if not is_taken:
        site.run("wait", "holder")
        assert site.run("logs", "holder").stdout.split() == ["locked"] + ["done"] * 12
        return
    assert output_of_loser(site, "holder") == ["locked"]
    assert site.run("ledger", "balance", "carrier").stdout == "1\n"
    assert site.run("storage", "ls", "--server", "storage-1").stdout.split()[-1:] == ["count"]
    assert site.run("storage", "cat", "--server", "storage-1", "count").stdout == ""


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
    site.run("run", "--detach", "--name", "first", "--lock-term", 1, *MOUNTS, "--",
             "/usr/bin/python3", "-c", LATE_HOLDER)
    site.wait_for_lines("first", 1)
    with frozen(site, "storage-0"):
        site.run("kill", "--signal", "USR1", "first")
        eventually(lambda: site.json("inspect", "first")["threads"][0]["waits_in"] == "flock")
        site.run("pause", "first")
    site.run("run", "--detach", "--name", "second", *MOUNTS, "--",
             "flock", "/locks/lock", "sh", "-c", "echo locked; sleep infinity")
    site.wait_for_lines("second", 1)

    resume(site, "first")

    # It gets EAGAIN if the pause came before the request had left the node.
    if site.wait_for_state("first", "exited")["exit_status"] == 0:
        assert site.run("logs", "first").stdout.split() == ["opened", "EAGAIN"]
    else:
        assert output_of_loser(site, "first") == ["opened"]
    assert site.run("storage", "cat", "--server", "storage-1", "count").stdout == ""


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
        assert output_of_loser(site, "holder") == ["locked"]

    assert site.run("storage", "cat", "--server", "storage-1", "count").stdout == before


THREADED_HOLDER = """
import errno, fcntl, os, signal, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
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
open("/tmp/draft", "w").write("half")
print("locked", flush=True)
other.join()
os.close(lock)
"""


def pause_threaded_holder(empty_site, *options):
    site = empty_site.up(nodes=1, storage=2)
    site.run("run", "--detach", "--name", "holder", *options, *MOUNTS, "--",
             "/usr/bin/python3", "-c", THREADED_HOLDER)
    site.wait_for_lines("holder", 1)
    site.run("pause", "holder")
    return site


def test_a_loss_ends_an_idle_holder_and_keeps_its_leftovers(empty_site):
    site = pause_threaded_holder(empty_site, "--lock-term", 1)
    site.run("run", *MOUNTS, "--", "flock", "/locks/lock", "true")

    resume(site, "holder")

    assert output_of_loser(site, "holder") == ["locked"]
    archive = site.run("leftovers", "holder", text=False).stdout
    assert b"draft" in archive and b"half" in archive


def test_by_default_a_lock_has_no_term_and_its_paused_holder_is_named(empty_site):
    site = pause_threaded_holder(empty_site)
    site.run("run", "--detach", "--name", "rival", *MOUNTS, "--", "flock", "/locks/lock", "true")

    eventually(lambda: "held by holder (paused)"
               in site.run("ps", "--stuck", "--after", "0.2s", check=False).stdout)
    [(expires_ns,)] = site.query("storage-0", "SELECT expires_ns FROM kit_leases")
    assert expires_ns > 50 * 365 * 86400e9

    resume(site, "holder")
    [lease] = eventually(lambda: site.json("inspect", "holder").get("leases"))
    assert (lease["term_s"], lease["left_s"]) == (None, None)
    wake(site, "holder")
    site.run("wait", "holder", "rival")
    assert site.run("logs", "holder").stdout.split() == ["locked", "done"]


def test_accept_loss_frees_the_lock_of_a_process_that_was_lost_with_its_disk(lone):
    mount = ["--mount", "/locks=storage-0"]
    lone.run("run", "--detach", "--name", "holder", *mount, "--",
             "flock", "/locks/lock", "sh", "-c", "echo locked; sleep infinity")
    lone.wait_for_lines("holder", 1)
    lone.kill("node-0")
    shutil.rmtree(lone.dir / "node-0")
    lone.run("up", "--no-wait")

    def accept():
        done = lone.run("shard", "accept-loss", "--yes", check=False)
        return done.returncode == 0 and done

    assert "holder was lost with its shard's disks" in eventually(accept).stderr
    lone.run("run", *mount, "--", "flock", "-n", "/locks/lock", "true")


# The unlock is on its way when its thread dies, so the later close finds nothing to release.
KILLED_UNLOCKER = """
import fcntl, os, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
is_locked, may_unlock = os.pipe(), os.pipe()
if (child := os.fork()) == 0:
    lock, file = getattr(fcntl, sys.argv[1]), open("/locks/lock", "w")
    lock(file, fcntl.LOCK_EX)
    os.write(is_locked[1], b"!")
    os.read(may_unlock[0], 1)
    lock(file, fcntl.LOCK_UN)
    signal.pause()
os.read(is_locked[0], 1)
print("ready", flush=True)
signal.sigwait([signal.SIGUSR1])
os.write(may_unlock[1], b"!")
signal.sigwait([signal.SIGUSR1])
os.kill(child, signal.SIGKILL)
print("killed", flush=True)
os.wait()
getattr(fcntl, sys.argv[1])(open("/locks/lock", "w"), fcntl.LOCK_EX)
print("done")
"""


@pytest.mark.parametrize("call", ["flock", "lockf"])
def test_a_child_that_is_killed_while_it_unlocks_is_no_loss(empty_site: Site, call: str) -> None:
    site = empty_site.up(nodes=1, storage=2)
    site.run("run", "--detach", "--name", "holder", *MOUNTS, "--",
             "/usr/bin/python3", "-c", KILLED_UNLOCKER, call)
    site.wait_for_lines("holder", 1)

    with frozen(site, "storage-0"):
        wake(site, "holder")
        site.wait_for("holder", lambda one: "storage-0" in (one["waiting_for"] or ""))
        wake(site, "holder")
        eventually(lambda: "killed" in site.run("logs", "holder").stdout)

    site.run("wait", "holder")
    assert site.run("logs", "holder").stdout.split() == ["ready", "killed", "done"]
