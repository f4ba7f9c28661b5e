"""Mounted files as other programs share them: failed writes, locks, mappings and SQLite."""

import itertools
import os
import random
import resource
import subprocess
import time

import puppets
import pytest
from conftest import BUILD, ROOT, eventually
from crashes import (TEN_CRASHES, await_life, crash, crash_until_done, give, stored,
                     survive_ten_crashes)
from lost_locks import output_of_loser, resume
from payments import open_accounts
from puppets import ON_MOUNT
from sqlite_rows import SCHEMA, check_database, inserts, read_database, times_of_rows

site = puppets.site_of_each_kind

each_seed = pytest.mark.parametrize("seed", range(int(os.environ.get("PERDURE_SEEDS", 1))))

# Three threads and a child write records through one descriptor, until the file may grow no more.
RECORDERS = """
import os, threading
fd = os.open("f", os.O_WRONLY | os.O_CREAT)
os.lseek(fd, 2**30 - 1000, os.SEEK_SET)
def record(name):
    for number in range(40):
        line = f"{name} {number:7}\\n".encode()
        try: os.write(fd, line)
        except OSError as error: os.write(2, f"{error.strerror}\\n".encode())
        else: os.write(1, line)
if os.fork() == 0: os._exit(record("d") or 0)
threads = [threading.Thread(target=record, args=[name]) for name in "abc"]
[thread.start() for thread in threads], [thread.join() for thread in threads], os.wait()
os.close(fd)
"""


@pytest.mark.parametrize("options", [(), ("--grant", "queue-0"), ("--parallel",)], ids=str)
def test_a_write_succeeds_if_and_only_if_its_bytes_are_there(lone, options):
    resource.prlimit(lone.parts()["storage-0"]["pid"], resource.RLIMIT_FSIZE, (2**30, 2**30))

    done = lone.run("run", *ON_MOUNT, *options, "--", "python3", "-Sc", RECORDERS)

    with (lone.dir / "storage-0/files/f").open() as file:
        file.seek(2**30 - 1000)
        stored = file.read().splitlines()
    assert len(set(stored)) == 100
    assert sorted(done.stdout.splitlines()) == sorted(stored)
    assert done.stderr == "File too large\n" * 60


BURSTS = """
import os
at_cursor = os.open("plain", os.O_WRONLY | os.O_CREAT)
at_end = os.open("appended", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
number = 0
while not os.path.exists("stop"):
    for number in range(number + 1, number + 2001):
        for file in (at_cursor, at_end): os.write(file, b"%08d\\n" % number)
        if number % 70 == 0: os.pwrite(at_cursor, b"x", 9 * number - 1)
    assert os.lseek(at_end, 0, os.SEEK_CUR) == 9 * number
print(number)
"""


@each_seed
def test_bursts_of_small_writes_land_once_through_crashes(site, seed):
    site.run("run", "--detach", "--name", "job", *ON_MOUNT, "--checkpoint-every", 0.2, "--",
             "python3", "-Sc", BURSTS)
    chance = random.Random(seed)
    assert crash_until_done(site, "job", TEN_CRASHES[::2], lambda: chance.uniform(0, 0.2))[0] == 5
    give(site, "stop", b"")

    # Each append waits for a sync, so the last burst lasts as long as the disk makes it.
    def progress() -> tuple[bool, int]:
        return site.processes()["job"]["state"] == "exited", len(stored(site, "appended"))

    at_stop = progress()[1]
    while not (before := progress())[0]:
        assert before[1] <= at_stop + 36_000, "it began more than one burst after the stop"
        eventually(lambda: progress() != before, "another append, or the job's end")
    site.run("wait", "job")

    numbers = range(1, int(site.run("logs", "job").stdout) + 1)
    assert stored(site, "appended").decode() == "".join(f"{n:08d}\n" for n in numbers)
    assert stored(site, "plain").decode() == "".join(
        f"{n:08d}" + ("\n" if n % 70 else "x") for n in numbers)


# A copy is made in reads and writes that are all gathered. Each line says how much of it is stored.
COPIER = """
import os
source, copy = os.open("source", os.O_RDONLY), os.open("copy", os.O_WRONLY | os.O_CREAT)
while not os.path.exists("stop"):
    os.lseek(source, 0, os.SEEK_SET)
    while piece := os.read(source, 100): os.write(copy, piece)
    print(os.lseek(copy, 0, os.SEEK_CUR), flush=True)
"""


@pytest.mark.parametrize("options", [(), ("--parallel",)], ids=str)
def test_gathered_writes_land_once_and_before_they_are_announced(site, options):
    chance = random.Random(1)
    source = chance.randbytes(50_000)
    give(site, "source", source)
    site.run("run", "--detach", "--name", "job", *ON_MOUNT, "--checkpoint-every", 0.2, *options,
             "--", "python3", "-Sc", COPIER)
    site.wait_for_lines("job", 1)

    def announced():
        return int(site.run("logs", "job").stdout.split()[-1])
    for kind in ("process", "node", "site"):
        assert crash_until_done(site, "job", [kind], lambda: chance.uniform(0, 0.1))[0] == 1
        assert announced() <= len(stored(site, "copy"))
    give(site, "stop", b"")
    site.run("wait", "job")

    assert stored(site, "copy") == source * (announced() // len(source))


# The stub starts most of these transfers by itself, but in a replay each is a system call.
PAYING_WRITER = """
import os, signal, sys
sys.path.insert(0, ".")
import perdure
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ledger, log = perdure.Ledger.open("ledger-0"), os.open("log", os.O_WRONLY | os.O_CREAT)
transfers = []
for _ in range(20):
    for _ in range(7): os.write(log, b"x")
    transfers.append(ledger.start_transfer("customer", "carrier", 1))
print("started", flush=True)
signal.sigwait([signal.SIGUSR1])
"""


def test_calls_between_writes_are_replayed_as_they_ran(lone):
    site = open_accounts(lone)
    site.run("storage", "mkdir", "perdure")
    for file in (BUILD / "python" / "perdure").glob("*.*"):
        site.run("storage", "put", file, "perdure/")
    site.run("run", "--detach", "--name", "job", *ON_MOUNT, "--grant", "ledger-0",
             "--checkpoint-every", 3600, "--", "python3", "-BSc", PAYING_WRITER)
    site.wait_for_lines("job", 1)

    crash(site, await_life(site, "job", 0, 0), "process")

    await_life(site, "job", 1, 0)
    site.run("kill", "--signal", "USR1", "job")
    assert site.wait_for_state("job", "exited", "parked")["state"] == "exited"
    assert stored(site, "log") == b"x" * 140


def test_locks_hold_between_durable_processes(puppet):
    one, two = puppet("one"), puppet("two")

    assert one("flock(fd, LOCK_SH)") == two("flock(fd, LOCK_SH | LOCK_NB)") == "None"
    assert two("flock(fd, LOCK_EX | LOCK_NB)") == "EAGAIN"
    assert one("lockf(fd, LOCK_EX, 20, 10)") == one("lockf(fd, LOCK_UN, 5, 15)") == "None"
    assert two("test(fd, 0, 12), test(fd, 15, 5), test(fd, 18, 0)") == \
        "('w 10 5', 'free', 'w 20 10')"
    assert two("lockf(fd, LOCK_SH | LOCK_NB, 1, 29)") == "EAGAIN"
    assert two("lockf(fd, LOCK_EX | LOCK_NB, 5, 15)") == "None"

    two.begin("lockf(fd, LOCK_EX), os.pread(fd, 9, 0)")
    # Closing any descriptor of the file gives up the process's record locks, behind its writes.
    one("os.write(fd, b'last word'), os.close(os.open('file', os.O_RDONLY))")
    assert two.answer() == "(None, b'last word')"

    two.begin("flock(fd, LOCK_EX)")
    one.begin("os._exit(0)")
    assert two.answer() == "None"


FAMILY = """
import fcntl, os, signal, threading
def add_under(lock):
    for _ in range(10):
        with open("count", "r+") as file:
            lock(file, fcntl.LOCK_EX)
            number = int(file.read()) + 1
            file.seek(0), file.write(str(number)), file.flush()
with open("count", "w") as file: file.write("0")
for lock in (fcntl.flock, fcntl.lockf):
    for _ in range(3):
        if os.fork() == 0: add_under(lock), os._exit(0)
    for _ in range(3): os.wait()
print(open("count").read())

held, other = open("count"), open("count")
fcntl.flock(held, fcntl.LOCK_EX)
signal.signal(signal.SIGALRM, lambda *_: 1 / 0)
try:
    signal.setitimer(signal.ITIMER_REAL, 0.1), fcntl.flock(other, fcntl.LOCK_EX)
except ZeroDivisionError: print("interrupted")
waiter = threading.Thread(target=fcntl.flock, args=(other, fcntl.LOCK_EX))
waiter.start()
print(other.read(), waiter.is_alive())
held.close(), waiter.join()
"""


def test_locks_hold_between_children_and_a_wait_holds_up_nothing_else(site):
    done = site.run("run", *ON_MOUNT, "--", "python3", "-Sc", FAMILY)

    assert done.stdout == "60\ninterrupted\n60 True\n"


def test_a_waiter_gets_its_lock_while_its_child_computes(puppet):
    holder, waiter = puppet("holder"), puppet("waiter")
    assert holder("flock(fd, LOCK_EX)") == "None"
    assert waiter("os.fork() > 0 or exec('while True: pass')") == "True"
    waiter.begin("os.mkdir('about to wait'), flock(fd, LOCK_EX)")
    eventually(lambda: holder("os.path.exists('about to wait')") == "True")
    time.sleep(0.3)

    holder("flock(fd, LOCK_UN)")

    assert waiter.answer() == "(None, None)"


def test_the_node_renews_the_locks_of_a_program_that_sleeps(site, puppet):
    holder, rival = puppet("holder", "--lock-term", 4), puppet("rival")
    assert holder("flock(fd, LOCK_EX)") == "None"

    def expiry():
        return site.query("storage-0", "SELECT max(expires_ns) FROM kit_leases")[0][0]
    first = expiry()
    eventually(lambda: expiry() > first + 5e9, "renewals")

    assert rival("flock(fd, LOCK_EX | LOCK_NB)") == "EAGAIN"


def test_a_lock_that_lapsed_and_that_nobody_took_is_kept(site, puppet):
    holder = puppet("holder", "--lock-term", 1)
    assert holder("flock(fd, LOCK_EX)") == "None"
    site.run("pause", "holder")
    time.sleep(1.5)

    site.run("resume", "--detach", "holder")

    assert holder("os.write(fd, b'kept'), os.fsync(fd)") == "(4, None)"


def test_once_a_lock_is_taken_the_old_holder_is_ended(site, puppet):
    old, new = puppet("old", "--lock-term", 1), puppet("new")
    assert old("lockf(fd, LOCK_EX)") == "None"
    site.run("pause", "old")
    assert new("lockf(fd, LOCK_EX), os.write(fd, b'new'), os.mkdir('guarded')") == "(None, 3, None)"

    resume(site, "old")

    assert output_of_loser(site, "old")[-1] == "None"
    assert new("os.path.isdir('guarded'), os.pread(fd, 3, 0)") == "(True, b'new')"
    assert puppet("third")("lockf(fd, LOCK_EX | LOCK_NB)") == "EAGAIN"


def test_a_reader_of_sqlite_is_ended_when_it_loses_its_shared_lock(site, puppet):
    site.run("run", *ON_MOUNT, "--", "sqlite3", "db",
             "CREATE TABLE early (n); CREATE TABLE late (n)")
    reader = puppet("reader", "--lock-term", 1)
    assert reader("(db := __import__('sqlite3').connect('db')).execute('BEGIN').execute("
                  "'SELECT * FROM early').fetchall()") == "[]"
    site.run("pause", "reader")
    site.run("run", *ON_MOUNT, "--", "sqlite3", "db", ".timeout 600000",
             "INSERT INTO late VALUES (1)")
    resume(site, "reader")

    assert output_of_loser(site, "reader")[-1] == "[]"


def test_a_mapping_of_a_mounted_file_survives_crashes(site):
    content = random.Random(1).randbytes(3 << 20)
    give(site, "file", content)
    program = ("import mmap, os, sys, zlib; fd = os.open('file', os.O_RDONLY)\n"
               "view = mmap.mmap(fd, 0, access=mmap.ACCESS_COPY); print('mapped', flush=True)\n"
               "while not os.path.exists('go'): __import__('time').sleep(0.05)\n"
               "sys.stdout.buffer.write(view)")
    site.run("run", "--detach", "--name", "job", *ON_MOUNT, "--checkpoint-every", 0.1, "--",
             "python3", "-Sc", program)
    site.wait_for_lines("job", 1)
    assert crash_until_done(site, "job", ("process", "node", "site"), lambda: 0)[0] == 3

    give(site, "go", b"")
    site.run("wait", "job")

    assert site.run("logs", "job", text=False).stdout == b"mapped\n" + content


# From one row to the next, while the site is up. A transaction takes a thirtieth of that.
STALL_MAX_S = 10


def wait_while_database_grows(site, writers):
    """The transactions make about 50,000 flushes, so their sum follows the disk's speed."""
    def size():
        entries = site.json("storage", "ls")["entries"]
        return next(entry["size"] for entry in entries if entry["name"] == "db")

    with site.start("wait", *writers) as waiter:
        try:
            while waiter.poll() is None:
                before = size()
                eventually(lambda: waiter.poll() is not None or size() > before,
                           "more rows, or the writers' end")
        finally:
            waiter.kill()
        assert waiter.returncode == 0, waiter.stderr.read()


@each_seed
def test_the_sqlite_shell_goes_through_ten_crashes(site, seed):
    count = 150
    script = f"DROP TABLE IF EXISTS rows; {SCHEMA}\n{inserts('only', count)}PRAGMA integrity_check;"
    give(site, "script", script.encode())

    def check(survivor):
        assert (survivor.status, survivor.stdout, survivor.stderr) == (0, b"ok\n", "")
        check_database(site, ["only"], count)

    survive_ten_crashes(site, ["sqlite3", "-bail", "db", ".read script"], check, native_s=0.5,
                        seed=4 * seed)


@each_seed
def test_two_sqlite_writers_share_a_database_through_crashes(site, seed):
    count, writers = 100, ["left", "right"]
    site.run("run", *ON_MOUNT, "--", "sqlite3", "db", SCHEMA)
    for writer in writers:
        give(site, writer, f".timeout 600000\n{inserts(writer, count)}".encode())
        site.run("run", "--detach", "--name", writer, *ON_MOUNT, "--checkpoint-every", 0.2, "--",
                 "sqlite3", "-bail", "db", f".read {writer}")
    chance, began, outages = random.Random(seed), time.time(), []
    for kind in chance.sample(TEN_CRASHES, 5):
        time.sleep(chance.uniform(0, 0.2))
        if victim := await_life(site, chance.choice(writers), 0, 0):
            struck = time.time()
            crash(site, victim, kind)
            site.run("up")
            outages.append((struck, time.time()))

    wait_while_database_grows(site, writers)
    ended = time.time()

    check_database(site, writers, count)
    for one, later in itertools.pairwise(sorted([began, *times_of_rows(site), ended])):
        down_s = sum(max(0, min(later, back) - max(one, struck)) for struck, back in outages)
        assert later - one - down_s < STALL_MAX_S, f"no row from {one} to {later}, in {outages}"
    assert sum(process["resumes"] for process in site.processes().values()) > 0


PERSISTENT = """
import itertools, os, sqlite3, sys
database = sqlite3.connect("db", timeout=600, isolation_level=None)
for number in itertools.takewhile(lambda _: not os.path.exists("stop"), itertools.count()):
    try:
        database.execute("INSERT INTO rows SELECT ?, ?, count(*), randomblob(900) FROM rows",
                         (sys.argv[1], number))
        print(number, flush=True)
    except sqlite3.OperationalError as error:
        print(error, file=sys.stderr)
        database.close()
        database = sqlite3.connect("db", timeout=600, isolation_level=None)
"""


@each_seed
def test_sqlite_writers_that_lose_their_locks_lose_no_commit(site, seed):
    writers = ["left", "right"]
    site.run("run", *ON_MOUNT, "--", "sqlite3", "db", SCHEMA)
    for writer in writers:
        site.run("run", "--detach", "--name", writer, *ON_MOUNT, "--lock-term", 1, "--",
                 "python3", "-Sc", PERSISTENT, writer)
    chance = random.Random(seed)

    def commits(writer):
        return [int(line) for line in site.run("logs", writer).stdout.split()]

    def rob_one():
        """Stops a writer until the other has got on. Names it if it lost a lock that way."""
        victim, other = chance.sample(writers, 2)
        site.wait_for_lines(victim, len(commits(victim)) + 1 + chance.randrange(3))
        site.run("pause", victim)
        site.wait_for_lines(other, len(commits(other)) + 2)
        done = len(commits(victim))
        resume(site, victim)
        site.wait_for(victim, lambda one: one["state"] == "exited" or len(commits(victim)) > done)
        return site.wait_for_state(victim, "running", "exited")["state"] == "exited" and victim

    loser = eventually(rob_one, "a lost lock")
    give(site, "stop", b"")
    site.run("wait", *set(writers) - {loser})

    output_of_loser(site, loser)
    assert [site.run("logs", writer).stderr for writer in writers] == ["", ""]

    rows = read_database(site)
    assert len(rows) == len(set(rows))
    assert {(writer, number) for writer in writers for number in commits(writer)} <= set(rows)


def test_locks_of_open_files_work_as_on_linux(site):
    script = (ROOT / "tests/kernel/programs/open_file_locks.py").read_text()
    command = ["/usr/bin/python3", "-Sc", script]

    native = subprocess.check_output(command, cwd=site.work, text=True)

    assert site.run("run", *ON_MOUNT, "--", *command).stdout == native


def test_a_hole_reads_as_zeros_and_takes_no_room(site):
    punch = "truncate -s 20G f && fallocate --punch-hole --offset 5 --length 21G f"
    give(site, "f", b"x" * (8 << 20))

    site.run("run", *ON_MOUNT, "--", "sh", "-c", f"{punch} && truncate -s 8M f")

    assert stored(site, "f") == b"xxxxx".ljust(8 << 20, b"\0")
    for plain in site.dir.glob("storage-0/files/f"):
        assert plain.stat().st_blocks * 512 < 1 << 20
