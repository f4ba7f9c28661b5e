"""The host files that a program holds cost its node descriptors and memory, so they are bounded."""

import contextlib
import fcntl
import os
import py_compile
import socket
import sqlite3
import time

import pytest
from conftest import eventually
from payments import neighbours

# It opens files 0, 1, 2... and prints how many, and the error that stopped it.
OPENER = """
import errno, itertools, os, sys
for count in itertools.count():
    try:
        fd = os.open(f"{sys.argv[1]}/{count}", os.O_RDONLY)
    except OSError as error:
        sys.exit(print(count, errno.errorcode[error.errno]))
    assert os.read(fd, 8) == b"%8d" % count
    if sys.argv[2] == "closes":
        os.close(fd)
"""


def make_files(folder, count, size):
    for number in range(count):
        with open(folder / str(number), "wb") as file:
            file.write(b"%8d" % number)
            file.truncate(size)


def open_all(site, folder, habit, *options):
    done = site.run("run", "--checkpoint-every", 3600, *options, "--", "python3", "-Sc", OPENER,
                    folder, habit)
    count, error = done.stdout.split()
    return int(count), error, done.stderr


@pytest.fixture
def cramped(empty_site):
    """Its node may have 512 descriptors."""
    empty_site.command = ["prlimit", "--nofile=512", *empty_site.command]
    return empty_site.up(nodes=1)


def test_a_program_cannot_use_up_its_nodes_descriptors(cramped, host_folder):
    make_files(host_folder, 600, 8)

    with neighbours(cramped):
        count, error, told = open_all(cramped, host_folder, "keeps")

    assert 32 < count <= 128 and error == "ENFILE" and "limit on open files" in told


SOCKETS = """
import errno, socket, sys
held = []
try:
    while True:
        held.append(socket.socket(type=socket.SOCK_DGRAM))
        held[-1].sendto(b"x", ("127.0.0.1", int(sys.argv[1])))
except OSError as error:
    print(len(held) - 1, errno.errorcode[error.errno])
"""


def test_sockets_get_a_quarter_of_a_nodes_descriptors(cramped):
    with socket.socket(type=socket.SOCK_DGRAM) as sink:
        sink.bind(("127.0.0.1", 0))
        done = cramped.run("run", "--", "/usr/bin/python3", "-c", SOCKETS, sink.getsockname()[1])

    assert done.stdout == "128 ENOBUFS\n"


def test_a_program_that_closes_them_may_read_more_than_its_node_has_descriptors(cramped,
                                                                                host_folder):
    make_files(host_folder, 600, 8)

    assert open_all(cramped, host_folder, "closes")[:2] == (600, "ENOENT")


# It opens and maps 80 files, and reads them all when it is told to.
HOLDER = """
import mmap, os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
numbers = range(first := int(sys.argv[2]), first + 80)
files = [os.open(f"{sys.argv[1]}/{number}", os.O_RDONLY) for number in numbers]
views = [mmap.mmap(file, 8, mmap.MAP_PRIVATE) for file in files]
print("open", flush=True)
signal.sigwait([signal.SIGUSR1])
if os.fork() == 0:
    found = [int(view[:]) for view in views], [int(os.pread(file, 8, 0)) for file in files]
    print(found == (list(numbers),) * 2)
"""


def test_a_node_holds_and_restores_more_files_than_it_has_descriptors(cramped, host_folder):
    make_files(host_folder, 640, 8)
    names = [f"holder-{first}" for first in range(0, 640, 80)]
    for name in names:
        cramped.run("run", "--detach", "--name", name, "--", "python3", "-Sc", HOLDER, host_folder,
                    name.split("-")[1])
        cramped.wait_for_lines(name, 1)

    cramped.run("down")
    cramped.run("up")
    cramped.run("kill", "--yes", "--signal", "USR1", *names)
    cramped.run("wait", *names)

    assert {cramped.run("logs", name).stdout for name in names} == {"open\nTrue\n"}


def test_only_those_that_are_open_must_fit_in_memory(lone, host_folder):
    make_files(host_folder, 3, 100 << 20)

    count, error, told = open_all(lone, host_folder, "keeps", "--memory", "32MiB")

    assert (count, error) == (2, "ENOMEM") and "--memory" in told
    assert open_all(lone, host_folder, "closes", "--memory", "32MiB")[:2] == (3, "ENOENT")


@pytest.mark.parametrize("way", ["flock", "lockf"])
def test_no_lock_vouches_for_a_copy_made_under_a_writers_lock(lone, host_folder, way):
    reader = ("run", "--", "python3", "-Sc",
              f"import fcntl; fcntl.{way}(open('{host_folder}/prices'), fcntl.LOCK_SH)")
    with open(host_folder / "prices", "w+") as prices:
        getattr(fcntl, way)(prices, fcntl.LOCK_EX)
        print("half", file=prices, flush=True)
        assert "No locks available" in lone.refusal(*reader)
        getattr(fcntl, way)(prices, fcntl.LOCK_SH)
        lone.run(*reader)


def test_a_writers_lock_excludes_only_its_own_bytes(lone, host_folder):
    make_files(host_folder, 1, 8)
    with open(host_folder / "0", "r+") as books:
        fcntl.lockf(books, fcntl.LOCK_EX, 1, 4)
        done = lone.run("run", "--", "python3", "-Sc", f"""
from fcntl import *
books = open("{host_folder}/0")
lockf(books, LOCK_SH, 4, 0)
try: lockf(books, LOCK_SH | LOCK_NB, 0, 4)
except BlockingIOError: print("busy")
""")
    assert done.stdout == "busy\n"


# At each signal it takes the next step, and prints how that went.
STEPPER = """
import errno, os, signal, sys
from fcntl import *
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
os.chdir(sys.argv[1])
for step in sys.argv[2:]:
    try: exec(step); print("done", flush=True)
    except OSError as error: print(errno.errorcode[error.errno], flush=True)
    signal.sigwait([signal.SIGUSR1])
"""


def steps(site, folder, *program):
    site.run("run", "--detach", "--name", "reader", "--", "python3", "-Sc", STEPPER, folder,
             *program)
    for count in range(1, len(program) + 1):
        site.wait_for_lines("reader", count)
        yield site.run("logs", "reader").stdout.split()[-1]
        site.run("kill", "--signal", "USR1", "reader")


def is_free(path, way="flock"):
    lock = os.open(path, os.O_RDONLY if path.is_dir() else os.O_RDWR)
    try:
        getattr(fcntl, way)(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False
    finally:
        os.close(lock)


@pytest.mark.parametrize("way, name", [("flock", "."), ("flock", "empty"), ("flock", "0"),
                                       ("lockf", "0")])
def test_a_shared_lock_keeps_the_hosts_writers_out_until_it_is_let_go(lone, host_folder, way, name):
    make_files(host_folder, 1, 8)
    (host_folder / "empty").touch()
    take = f"{way}(lock, LOCK_SH)"
    reader = steps(lone, host_folder, f"lock = os.open('{name}', os.O_RDONLY); {take}",
                   f"{way}(lock, LOCK_UN)", take, "os.close(lock)")

    for _ in "unlocks", "closes":
        assert next(reader) == "done" and not is_free(host_folder / name, way)
        assert next(reader) == "done"
        eventually(lambda: is_free(host_folder / name, way))


def test_what_a_writer_changed_while_no_node_held_the_lock_is_refused(lone, host_folder):
    make_files(host_folder, 3, 8)
    # A change just before the lock might have come just after it.
    made = (host_folder / "2").stat().st_ctime
    eventually(lambda: time.time() > made + 0.1)
    reader = steps(lone, host_folder, "lock = open('0'); flock(lock, LOCK_SH)", "open('1')",
                   "open('2')", "lock.close(); open('2')")
    assert next(reader) == "done"

    lone.run("down")
    assert is_free(host_folder / "0")
    (host_folder / "2").write_text("written.")
    lone.run("up")

    assert next(reader) == "done" and not is_free(host_folder / "0")
    assert list(reader) == ["ENOLCK", "done"]


def test_but_not_what_changed_before_a_crash_while_the_holder_was_idle(lone, host_folder):
    make_files(host_folder, 1, 8)
    reader = steps(lone, host_folder, "lock = open('0'); flock(lock, LOCK_SH)", "open('news')")
    assert next(reader) == "done"
    (host_folder / "news").touch()
    # The gap begins up to two seconds before the outage.
    eventually(lambda: time.time() > (host_folder / "news").stat().st_ctime + 2)
    lone.run("run", "--", "sleep", "0.5")

    lone.kill()
    lone.run("up")

    assert next(reader) == "done"


def test_so_is_what_lies_past_a_swapped_link_or_folder_but_not_past_a_busy_one(lone, host_folder):
    for name in "set", "next", "still", "still/busy", "still/shut":
        (host_folder / name).mkdir()
        make_files(host_folder / name, 1, 8)
    (host_folder / "link").symlink_to("set")
    (host_folder / "steady").symlink_to("still")
    made = (host_folder / "steady").lstat().st_ctime
    eventually(lambda: time.time() > made + 0.1)
    refused = ["open('link/0')", "os.chdir('link')", "os.readlink('link')", "open('set/0')"]
    allowed = ["open('steady/busy/0'); open('still/shut/0'); os.open('0', 0, dir_fd=kept)",
               "lock.close(); open('link/0'); open('set/0')"]
    reader = steps(lone, host_folder,
                   "kept = os.open('set', 0); lock = open('still/0'); flock(lock, LOCK_SH)",
                   *refused, *allowed)
    assert next(reader) == "done"

    lone.run("down")
    (host_folder / "link").unlink()
    (host_folder / "link").symlink_to("still")
    (host_folder / "set").rename(host_folder / "old")
    (host_folder / "next").rename(host_folder / "set")
    (host_folder / "still/busy/new").touch()
    (host_folder / "still/shut").chmod(0o755)
    lone.run("up")

    assert list(reader) == ["ENOLCK"] * len(refused) + ["done"] * len(allowed)


def test_a_folder_that_the_holder_has_been_through_is_not_judged_by_its_times(lone, host_folder):
    for name in "set", "next", "touched", "remade":
        (host_folder / name).mkdir()
        make_files(host_folder / name, 1, 8)
    (host_folder / "link").symlink_to("touched")
    made = (host_folder / "link").lstat().st_ctime
    eventually(lambda: time.time() > made + 0.1)
    reader = steps(lone, host_folder,
                   "lock = open('touched/0'); flock(lock, LOCK_SH); open('set/0'); open('link/0'); "
                   "open('remade/0')",
                   "open('set/0')", "open('set/0')", "open('link/0'); open('remade/later')")
    assert next(reader) == "done"

    lone.run("down")
    (host_folder / "touched").chmod(0o755)
    (host_folder / "link").unlink()
    (host_folder / "link").symlink_to("touched")
    (host_folder / "remade").rename(host_folder / "older")
    (host_folder / "remade").mkdir()
    (host_folder / "set").rename(host_folder / "old")
    (host_folder / "next").rename(host_folder / "set")
    (host_folder / "set/new").touch()
    lone.run("up")

    assert next(reader) == "ENOLCK"
    (host_folder / "set/later").touch()
    assert next(reader) == "ENOLCK"
    (host_folder / "remade/later").touch()
    assert next(reader) == "done"


def test_one_that_it_first_enters_after_the_gap_hides_no_swap_by_a_new_entry(lone, host_folder):
    for name in "set", "next", "still", "busy":
        (host_folder / name).mkdir()
        make_files(host_folder / name, 1, 8)
    (host_folder / "index").write_text("old")
    made = (host_folder / "index").stat().st_ctime
    # The gap begins up to two seconds before the outage.
    eventually(lambda: time.time() > made + 2.1)
    reader = steps(lone, host_folder, "lock = open('busy/0'); flock(lock, LOCK_SH); open('index')",
                   "open('set/0')", "open('still/0')", f"open('{host_folder}/busy/0')")
    assert next(reader) == "done"

    lone.run("down")
    (host_folder / "set").rename(host_folder / "old")
    (host_folder / "next").rename(host_folder / "set")
    (host_folder / "index").write_text("new")
    (host_folder / "busy/new").touch()
    (host_folder / "set/new").touch()
    lone.run("up")
    (host_folder / "set/later").touch()

    assert list(reader) == ["ENOLCK", "done", "done"]


@pytest.mark.parametrize("index, outcomes", [("old", ["done", "done", "ENOENT", "ENOLCK"]),
                                             ("new", ["ENOLCK"] * 4)])
def test_a_doubt_counts_only_if_the_holder_has_seen_something_that_has_changed(
        lone, host_folder, index, outcomes):
    (host_folder / "busy").mkdir()
    make_files(host_folder / "busy", 1, 8)
    make_files(host_folder, 3, 8)
    (host_folder / "index").write_text("old")
    made = (host_folder / "index").stat().st_ctime
    eventually(lambda: time.time() > made + 2.1)
    reader = steps(lone, host_folder, "lock = open('0'); flock(lock, LOCK_SH); open('index')",
                   "open('busy/0')", "os.stat('1')", "os.stat('2')", "open('2')")
    assert next(reader) == "done"

    lone.run("down")
    if index != "old":
        (host_folder / "index").write_text(index)
    (host_folder / "busy/new").touch()
    (host_folder / "1").write_text("longer now")
    (host_folder / "2").unlink()
    lone.run("up")

    assert list(reader) == outcomes


def test_so_is_a_listing_of_an_open_folder_but_no_later_file(lone, host_folder):
    make_files(host_folder, 2, 8)
    reader = steps(lone, host_folder,
                   "folder = os.open('.', os.O_RDONLY); lock = open('0'); flock(lock, LOCK_SH)",
                   "os.listdir(folder)", "open('later')")
    assert next(reader) == "done"

    lone.run("down")
    (host_folder / "1").rename(host_folder / "0")
    lone.run("up")

    assert next(reader) == "ENOLCK"
    (host_folder / "later").touch()
    assert next(reader) == "done"


def test_a_lock_on_some_bytes_guards_a_log_until_its_file_is_opened_again(lone, host_folder):
    make_files(host_folder, 1, 8)
    reader = steps(lone, host_folder, "kept = open('0'); lockf(kept, LOCK_SH, 1, 1)",
                   "open('0-wal')", "again = open('0'); open('0-wal')")
    assert next(reader) == "done"

    lone.run("down")
    (host_folder / "0-wal").touch()
    lone.run("up")

    assert list(reader) == ["ENOLCK", "done"]


@pytest.mark.parametrize("changed, outcome", [("0-wal", "done"), ("0", "ENOLCK")])
def test_sqlites_lock_bars_its_log_only_if_the_database_has_changed(lone, host_folder, changed,
                                                                    outcome):
    make_files(host_folder, 1, 8)
    os.utime(host_folder / "0", (0, 0))
    reader = steps(lone, host_folder, "kept = open('0'); lockf(kept, LOCK_SH, 510, 2**30 + 2)",
                   "open('0-wal')")
    assert next(reader) == "done"

    lone.run("down")
    for name in "0-wal", changed:
        (host_folder / name).write_text("written.")
    lone.run("up")

    assert next(reader) == outcome


def test_a_descriptor_that_sqlite_uses_again_gets_no_log_of_a_later_database(lone, host_folder):
    with contextlib.closing(sqlite3.connect(host_folder / "db", isolation_level=None)) as host:
        commit = "insert into t values(1); pragma wal_checkpoint(truncate)"
        host.executescript(f"pragma journal_mode=wal; create table t(a); {commit}")
        os.utime(host_folder / "db", (0, 0))
        reader = steps(lone, host_folder, """import sqlite3
def count(rows):
    db = sqlite3.connect('file:db?mode=ro', uri=True)
    try: assert db.execute('select count(*) from t').fetchall() == [(rows,)]
    except sqlite3.OperationalError: db.close(); raise OSError(errno.EIO, '')
    return db
kept = count(1); count(1).close()""", "count(2).close()", "count(3)", "kept.close(); count(3)")
        assert next(reader) == "done"

        host.execute("insert into t values(1)")
        assert next(reader) == "done"
        host.executescript(commit)
        assert list(reader) == ["EIO", "done"]


# `count` must give the number of rows that it is told, or else fails with EIO.
CONNECTIONS = """import sqlite3
def connect(): return sqlite3.connect('file:db?mode=ro', uri=True)
def count(db, rows):
    try: found = db.execute('select count(*) from t').fetchall()
    except sqlite3.OperationalError: raise OSError(errno.EIO, '')
    if found != [(rows,)]: raise OSError(errno.EDOM, '')
    return db
"""


@pytest.mark.parametrize("before, after, outcome", [
    ("early = connect()", "count(early, 2)", "EIO"),
    ("early = connect()", "fresh = count(connect(), 2); count(early, 2)", "EIO"),
    ("connect().close()", "count(connect(), 2)", "EIO"),
    ("used = count(connect(), 1)", "idle = connect(); used.close(); count(connect(), 2)", "EIO"),
    ("idle = connect()", "count(connect(), 2)", "done"),
    ("", "a, b = connect(), connect(); count(a, 2); count(b, 2)", "done")])
@pytest.mark.parametrize("has_outage", [False, True])
def test_an_unused_connection_hides_no_checkpoint(lone, host_folder, before, after, outcome,
                                                  has_outage):
    with contextlib.closing(sqlite3.connect(host_folder / "db", isolation_level=None)) as host:
        commit = "insert into t values(1); pragma wal_checkpoint(truncate)"
        host.executescript(f"pragma journal_mode=wal; create table t(a); {commit}")
        reader = steps(lone, host_folder, f"{CONNECTIONS}kept = count(connect(), 1); {before}",
                       after)
        assert next(reader) == "done"

        if has_outage:
            lone.run("down")
        host.executescript(commit)
        if has_outage:
            lone.run("up")

        assert next(reader) == outcome


def test_a_kept_connection_misses_no_commit_and_holds_up_no_new_one(lone, host_folder):
    with contextlib.closing(sqlite3.connect(host_folder / "db", isolation_level=None)) as host:
        host.executescript("pragma journal_mode=wal; create table t(a); insert into t values(1)")
        os.utime(host_folder / "db-shm", (0, 0))
        reader = steps(lone, host_folder, f"{CONNECTIONS}kept = count(connect(), 1)",
                       "count(kept, 1)", "count(kept, 2)", "count(connect(), 2)")
        assert [next(reader), next(reader)] == ["done", "done"]

        host.execute("insert into t values(1)")
        # The host's stores through its mapping set that time only now and then.
        os.utime(host_folder / "db-shm", (0, 0))
        assert next(reader) == "EIO"
        os.utime(host_folder / "db-shm", (1, 1))
        assert next(reader) == "done"


def test_one_connections_lock_brings_another_up_to_date(lone, host_folder):
    with contextlib.closing(sqlite3.connect(host_folder / "db", isolation_level=None)) as host:
        host.executescript("create table t(a); insert into t values(1)")
        reader = steps(lone, host_folder, f"{CONNECTIONS}early = connect()",
                       "late = connect(); late.execute('begin'); count(late, 2)", "count(early, 2)",
                       "count(connect(), 2)")
        assert next(reader) == "done"

        host.execute("insert into t values(1)")

        assert list(reader) == ["done"] * 3


@pytest.mark.parametrize("has_outage", [False, True])
def test_kept_connections_see_each_commit_of_the_host(lone, host_folder, has_outage):
    with contextlib.closing(sqlite3.connect(host_folder / "db", isolation_level=None)) as host:
        host.execute("create table t(a)")
        commit = "insert into t values(zeroblob(9000))"
        reader = steps(lone, host_folder,
                       f"{CONNECTIONS}a, b, unused = count(connect(), 0), count(connect(), 0), "
                       "connect()", "count(a, 1)",
                       "a.execute('begin'); count(a, 2); count(b, 2); count(unused, 2); a.commit()",
                       "count(b, 3); count(a, 3)")
        assert next(reader) == "done"

        for _ in range(3):
            host.execute(commit)
            if has_outage:
                lone.kill("node-0")
                lone.run("up")
            assert next(reader) == "done"


def test_a_reader_does_not_take_a_live_writers_journal_for_a_dead_ones(lone, host_folder):
    with contextlib.closing(sqlite3.connect(host_folder / "db", isolation_level=None)) as host:
        host.executescript("pragma synchronous=off; create table t(a);"
                           "begin; insert into t values(1)")
        assert next(steps(lone, host_folder, f"{CONNECTIONS}count(connect(), 0)")) == "done"


def test_a_kept_connection_reads_only_whole_commits_of_a_busy_host(lone, host_folder):
    with contextlib.closing(sqlite3.connect(host_folder / "db", 60, isolation_level=None)) as host:
        host.executescript("pragma synchronous=off; create table t(a, b);" +
                           "insert into t values(0, zeroblob(3000));" * 50)
        lone.run("run", "--detach", "--name", "reader", "--", "python3", "-Sc", f"""import sqlite3
db, seen = sqlite3.connect('file:{host_folder}/db?mode=ro', 60, uri=True), set()
while len(seen) < 30:
    ((version,),) = db.execute('select distinct a from t').fetchall()
    assert version >= max(seen, default=0)
    seen.add(version)""")

        def commit():
            for _ in range(20):
                host.execute("update t set a = a + 1")
            return lone.json("inspect", "reader")["state"] == "exited"

        eventually(commit)
    assert lone.run("logs", "reader").stderr == ""
    lone.run("wait", "reader")


def test_programs_share_a_part_of_their_nodes_descriptors_for_locks(cramped, host_folder):
    make_files(host_folder, 1, 8)
    hoard = "lock = open('0')\nfor byte in range(40): lockf(lock, LOCK_SH, 1, 2 * byte)"

    assert next(steps(cramped, host_folder, hoard)) == "ENOLCK"
    cramped.run("run", "--", "flock", "-s", host_folder / "0", "true")


LATE_LOCKER = """
import errno, fcntl, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
files = [open(f"{sys.argv[1]}/{number}") for number in range(3)]
print("open", flush=True)
signal.sigwait([signal.SIGUSR1])
for lock in fcntl.flock, fcntl.lockf:
    for file in files:
        try: print(lock(file, fcntl.LOCK_SH) or "locked")
        except OSError as error: print(errno.errorcode[error.errno])
"""


@pytest.mark.parametrize("keeps_its_time", [False, True])
def test_no_lock_vouches_for_a_copy_of_a_file_that_has_since_been_written(lone, host_folder,
                                                                          keeps_its_time):
    make_files(host_folder, 4, 8)
    os.utime(host_folder / "0", (0, 0))
    lone.run("run", "--detach", "--name", "reader", "--", "python3", "-Sc", LATE_LOCKER,
             host_folder)
    lone.wait_for_lines("reader", 1)

    (host_folder / "0").write_text("written.")
    if keeps_its_time:
        os.utime(host_folder / "0", (0, 0))
    (host_folder / "3").rename(host_folder / "1")
    lone.run("kill", "--signal", "USR1", "reader")

    lone.run("wait", "reader")
    assert lone.run("logs", "reader").stdout.split()[1:] == ["ENOLCK", "locked", "locked"] * 2


@pytest.mark.pinned
@pytest.mark.parametrize("crashes", [False, True])
def test_mounted_modules_that_were_replaced_in_an_outage_are_reported(lone, crashes):
    files = lone.dir / "storage-0/files"
    for name in "prices.py", "gone.py", "same.py", "own.py", "data.txt":
        (files / name).write_text("VERSION = 1\n")
    lone.run("run", "--detach", "--name", "app", "--checkpoint-every", 3600,
             "--mount", "/app=storage-0", "--workdir", "/app", "--", "python3", "-uSc",
             "import prices, gone, same, own, signal; open('data.txt').read();"
             "open('own.py', 'w').close(); print('ready'); signal.pause()")
    lone.wait_for_lines("app", 1)

    if crashes:
        lone.kill()
    else:
        lone.run("down")
    for name in "prices.py", "data.txt":
        (files / name).write_text("VERSION = 2\n")
    (files / "gone.py").unlink()
    lone.run("up")

    (report,) = eventually(lambda: lone.json("inspect", "app")["reports"])
    assert ": storage-0:gone.py, storage-0:prices.py. " in report


@pytest.mark.parametrize("crashes", [False, True])
def test_modules_that_were_upgraded_in_an_outage_are_reported(lone, host_folder, crashes):
    for name in "plain", "compiled", "same", "touched":
        (host_folder / f"{name}.py").write_text("VERSION = 1\n")
    for name in "compiled", "touched":
        py_compile.compile(host_folder / f"{name}.py")
    # After a crash only its log tells what it has loaded, and after `down` only its checkpoint.
    lone.run("run", "--detach", "--name", "app", "--checkpoint-every", 3600,
             "--env", f"PYTHONPATH={host_folder}", "--", "python3", "-uSc",
             "import plain, compiled, same, touched, signal; print('ready'); signal.pause()")
    lone.wait_for_lines("app", 1)

    if crashes:
        lone.kill("node-0")
    else:
        lone.run("down")
    for name, version in ("plain", 2), ("compiled", 2), ("same", 1), ("touched", 1):
        (host_folder / f"{name}.py").write_text(f"VERSION = {version}\n")
    lone.run("up")

    lone.wait_for_state("app", "running")
    (report,) = eventually(lambda: lone.json("inspect", "app")["reports"])
    assert f": {host_folder}/compiled.py, {host_folder}/plain.py. " in report
    assert report in lone.run("events", "app").stdout
