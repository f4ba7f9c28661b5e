"""Writes that are still on their way when their lock, lease or caller goes."""

import contextlib
import socket
import time

import pytest
from clocks import DAY_S, up_later
from conftest import PATIENCE_S, eventually, frozen
from lock_holders import LOCK, MOUNT, go_on, last_words, start
from lost_locks import output_of_loser, resume, wake
from payments import open_accounts

PAYER = LOCK + """
hold()
print(attempt(lambda: ledger.transfer("customer", "carrier", 1)))
"""


@pytest.fixture
def site(empty_site):
    return open_accounts(empty_site.up(nodes=1))


def await_transfer(site):
    site.wait_for("first", lambda process: "ledger-0" in (process.get("waiting_for") or ""))


def is_locked(site):
    return site.run("run", *MOUNT, "--", "flock", "-n", "-E", 9, "/m/lock", "true",
                    check=False).returncode == 9


def take_lock(site):
    site.run("run", *MOUNT, "--", "flock", "/m/lock", "true")


def paid(site):
    return int(site.run("ledger", "balance", "carrier").stdout)


@pytest.mark.parametrize("is_taken", [True, False])
def test_a_transfer_that_waited_is_made_only_if_its_lock_still_holds(site, is_taken):
    start(site, PAYER, "--lock-term", 2)
    site.run("down", "--only", "ledger-0")
    go_on(site)
    await_transfer(site)
    site.run("pause", "first")
    site.run("up", "--only", "ledger-0")
    if is_taken:
        take_lock(site)

    resume(site, "first")

    if is_taken:
        assert (output_of_loser(site, "first"), paid(site)) == (["ready"], 0)
    else:
        assert (last_words(site), paid(site)) == (["done"], 1)


def test_a_transfer_that_lay_at_a_frozen_ledger_is_not_made_after_its_lock_has_gone(site):
    start(site, PAYER, "--lock-term", 2)
    with frozen(site, "ledger-0"):
        go_on(site)
        await_transfer(site)
        site.run("pause", "first")
        take_lock(site)
    assert paid(site) == 0

    resume(site, "first")

    assert (output_of_loser(site, "first"), paid(site)) == (["ready"], 0)


@pytest.mark.parametrize("term", [["--lock-term", 3600], []])
@pytest.mark.parametrize("how", [["--signal", "TERM"], []])
def test_a_lock_outlasts_the_transfer_of_a_holder_that_is_killed(site, how, term):
    start(site, PAYER, *term)
    with frozen(site, "ledger-0"):
        go_on(site)
        await_transfer(site)
        transfers_last_deadline = time.monotonic() + 30
        killing = site.start("kill", *how, "first")
        eventually(lambda: not site.json("inspect", "first").get("threads"))
        assert is_locked(site) or time.monotonic() > transfers_last_deadline

    killing.communicate()
    take_lock(site)


def test_an_unlock_waits_for_a_transfer_that_has_timed_out(site):
    start(site, LOCK + """
hold()
transfer = ledger.start_transfer("customer", "carrier", 1)
print(attempt(lambda: transfer.wait(0.01)))
fcntl.flock(lock, fcntl.LOCK_UN)
print(attempt(transfer.wait))
""", "--lock-term", 3600)
    site.run("down", "--only", "ledger-0")
    go_on(site)
    site.wait_for_lines("first", 2)
    assert is_locked(site)

    site.run("up", "--only", "ledger-0")

    take_lock(site)
    assert (paid(site), last_words(site)) == (1, ["done"])


def test_a_holder_that_has_lost_its_lock_writes_no_journal(site):
    start(site, LOCK + """
journal = os.open("/perdure/journal/result", os.O_WRONLY | os.O_CREAT)
hold()
print(attempt(lambda: os.write(journal, b"lost")), end=" ")
os.close(lock)
print(attempt(lambda: os.write(journal, b"free")))
""", "--lock-term", 1)
    site.run("pause", "first")
    take_lock(site)

    resume(site, "first")
    wake(site, "first")

    assert output_of_loser(site, "first") == ["ready"]
    assert site.run("journal", "first", "result").stdout == ""


@pytest.mark.parametrize("kind", [socket.SOCK_STREAM, socket.SOCK_DGRAM])
def test_a_holder_that_has_lost_its_lock_sends_nothing(site, kind):
    """The host changes what it has read while the server is down, which leaves its socket open."""
    with socket.socket(type=kind) as peer:
        peer.bind(("127.0.0.1", 0))
        peer.settimeout(PATIENCE_S)
        if kind == socket.SOCK_STREAM:
            peer.listen()
        (site.dir / "storage-0/files/balance").write_text("1")
        start(site, f"""
import socket
line = socket.socket(type={int(kind)})
line.connect({peer.getsockname()}){LOCK}
open("/m/balance").read()
hold()
print(attempt(lambda: line.send(b"lost")), end=" ")
os.close(lock)
print(attempt(lambda: line.send(b"free")))
""")
        site.run("down", "--only", "storage-0")
        (site.dir / "storage-0/files/balance").write_text("22")
        site.run("up")
        wake(site, "first")

        assert output_of_loser(site, "first") == ["ready"]
        with peer.accept()[0] if kind == socket.SOCK_STREAM else peer as line:
            line.setblocking(False)
            with contextlib.suppress(BlockingIOError, ConnectionResetError):
                assert line.recv(100) == b""


def await_more_than_a_term(site, seconds):
    """Only a node's renewal gives that."""
    eventually(lambda: any(lease["left_s"] > seconds
                           for lease in site.json("inspect", "first")["leases"]))


def test_a_busy_holders_lock_is_renewed_for_a_whole_term_past_its_next_renewal(site):
    start(site, """
source, buffer = open("/dev/urandom", "rb", 0), bytearray(64 << 20)
print("ready")""" + LOCK + """
while True:
    source.readinto(buffer)
""", "--lock-term", 3600)

    await_more_than_a_term(site, 3600)


def test_a_standing_lease_is_renewed_on_a_server_that_has_no_files(site):
    site.run("queue", "enqueue", "jobs", "one")

    start(site, """
TAKE_FOR = 0x206
jobs = perdure.Queue.open("queue-0", "jobs")
jobs.handle.call(TAKE_FOR, [3600 * 10**9])
hold()
""")

    await_more_than_a_term(site, 3600)


def test_a_handle_stays_under_each_lease_until_that_name_is_acquired_again(site):
    start(site, """
acquire = lambda name: perdure.Lease.acquire(ledger.handle, name, 3600)
pay = lambda guarded: attempt(lambda: guarded.transfer("customer", "carrier", 1))
one, other = acquire("one"), acquire("other")
both = ledger.under(one).under(other)
said = [pay(both)]
one.release()
said += [pay(both), pay(both.under(acquire("one")))]
print(*said)
""")

    assert last_words(site) == ["done", "ENOLCK", "done"]


def test_an_old_taker_cannot_ack_a_job_that_its_process_has_taken_again(site):
    number = site.run("queue", "enqueue", "jobs", "one").stdout.strip()
    start(site, """
old = perdure.Queue.open("queue-0", "jobs").take()
print("ready")
new = perdure.Queue.open("queue-0", "jobs").take()
print(*map(attempt, [old.ack, old.release, lambda: old.set_aside("stale"), new.ack]))
""")

    site.run("queue", "requeue", "jobs", number, "--taken")

    assert last_words(site) == ["ENOENT"] * 3 + ["done"]


def test_an_unread_take_does_not_give_back_a_job_that_its_process_has_taken_again(site):
    number = site.run("queue", "enqueue", "jobs", "one").stdout.strip()
    start(site, """
jobs = perdure.Queue.open("queue-0", "jobs")
unread = jobs.start_take()
while not jobs.length().taken: pass
print("ready")
new = perdure.Queue.open("queue-0", "jobs").take()
unread.close()
print(attempt(new.ack))
""")

    site.run("queue", "requeue", "jobs", number, "--taken")

    assert last_words(site) == ["done"]


def test_running_time_leaves_out_an_outage_that_the_clocks_count(site):
    start(site, """
before = perdure.status()
hold()
print(perdure.status().running_s - before.running_s)
""", "--clock", "wall")
    site.kill()
    up_later(site, DAY_S)

    go_on(site)

    assert 0 <= float(*last_words(site)) < DAY_S / 2


def test_an_unlock_does_not_wait_for_a_change_that_was_abandoned_before_its_lock(empty_site):
    site = empty_site.up(nodes=1, storage=2)
    start(site, """
os.stat("/other/.")
hold()
reader, writer = os.pipe()
if (child := os.fork()) == 0:
    os.write(writer, b".")
    os.mkdir("/other/late")
os.read(reader, 1)
while open(f"/proc/{child}/stat").read().split()[2] == "R":
    os.sched_yield()
os.kill(child, signal.SIGKILL)
""" + LOCK + """
fcntl.flock(lock, fcntl.LOCK_UN)
print("unlocked")
""", "--mount", "/other=storage-1")

    with frozen(site, "storage-1"):
        go_on(site)
        site.wait_for_lines("first", 2)

    assert site.run("logs", "first").stdout == "ready\nunlocked\n"


def test_a_leases_name_belongs_to_its_queue_or_to_the_server(site):
    start(site, """
queues = [perdure.Queue.open("queue-0", name) for name in ("north", "north", "south")]
handles = [queue.handle for queue in queues] + [perdure.Handle.attach("queue-0") for _ in range(2)]
print(*[attempt(lambda: perdure.Lease.acquire(handle, "payroll", 3600)) for handle in handles])
""")

    assert last_words(site) == ["done", "EAGAIN", "done", "done", "EAGAIN"]
