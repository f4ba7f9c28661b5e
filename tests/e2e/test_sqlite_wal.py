"""SQLite in WAL mode on a mount, which one process at a time can have open."""

import contextlib
import fcntl
import sqlite3
import subprocess

import puppets
import pytest
from conftest import eventually
from crashes import give, survive_ten_crashes
from lost_locks import output_of_loser, resume, wake
from puppets import ON_MOUNT
from sqlite_rows import SCHEMA, check_database, inserts

site = puppets.site_of_each_kind

OPEN = ("(db := __import__('sqlite3').connect('db', isolation_level=None)).executescript("
        "'PRAGMA journal_mode = WAL; CREATE TABLE t AS SELECT 1') and db.execute("
        "'SELECT * FROM t').fetchall()")
# SQLite gives up after ten seconds.
INSERT = "until sqlite3 db 'INSERT INTO t VALUES (2)' 2> /dev/null; do :; done"


def start_kept_out(site, name):
    site.run("run", "--detach", "--name", name, *ON_MOUNT, "--", "sh", "-c", INSERT)
    eventually(lambda: "only one at a time" in site.run("events", name).stdout, "its report")


def test_it_goes_through_ten_crashes(site):
    count = 300
    give(site, "script", f"PRAGMA journal_mode = WAL; DROP TABLE IF EXISTS rows; {SCHEMA}\n"
                         f"{inserts('only', count)}PRAGMA integrity_check;".encode())

    def check(survivor):
        assert (survivor.status, survivor.stdout, survivor.stderr) == (0, b"wal\nok\n", "")
        check_database(site, ["only"], count)

    survive_ten_crashes(site, ["sqlite3", "-bail", "db", ".read script"], check, native_s=0.5)


def test_a_second_process_gets_in_once_the_first_has_closed(site, puppet):
    first = puppet("first")
    assert first(OPEN) == "[(1,)]"

    start_kept_out(site, "second")
    assert first("db.execute('INSERT INTO t VALUES (3)') and db.close()") == "None"

    site.run("wait", "second")
    rows = site.run("run", *ON_MOUNT, "--", "sqlite3", "db", "SELECT * FROM t").stdout
    assert rows == "1\n3\n2\n"


def test_one_that_has_lost_its_locks_reads_nothing_stale(site, puppet):
    old = puppet("old", "--lock-term", 1)
    assert old(OPEN) == "[(1,)]"
    site.run("pause", "old")
    site.run("run", *ON_MOUNT, "--", "sh", "-c", INSERT)
    resume(site, "old")

    assert output_of_loser(site, "old")[-1] == "[(1,)]"
    assert site.run("run", *ON_MOUNT, "--", "sqlite3", "db", "SELECT * FROM t").stdout == "1\n2\n"


def test_it_and_a_program_of_the_host_keep_each_other_out(empty_site):
    empty_site.run("up", "--nodes=1")
    path = empty_site.dir / "storage-0" / "files" / "db"
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as hosts:
        hosts.executescript("PRAGMA journal_mode = WAL; CREATE TABLE t AS SELECT 1")
        start_kept_out(empty_site, "durable")
        hosts.execute("INSERT INTO t VALUES (3)")
    empty_site.run("wait", "durable")

    with empty_site.start("run", *ON_MOUNT, "--", "sqlite3", "db", stdin=subprocess.PIPE) as shell:
        print("SELECT group_concat(\"1\") FROM t;", file=shell.stdin, flush=True)
        assert shell.stdout.readline() == "1,3,2\n"
        # Every user of the index begins with this lock.
        with open(f"{path}-shm") as index, pytest.raises(BlockingIOError):
            fcntl.lockf(index, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 128)


def test_a_forked_child_does_not_keep_others_out(site):
    site.run("run", "--detach", "--name", "job", *ON_MOUNT, "--", "python3", "-uc", f"""
import os, time
{OPEN}
ended, alive = os.pipe()
if os.fork(): os._exit(0)
os.close(alive), os.read(ended, 1), print("orphaned"), time.sleep(1000)""")
    site.wait_for_lines("job", 1)

    assert site.run("run", *ON_MOUNT, "--", "sqlite3", "db", "SELECT * FROM t").stdout == "1\n"


def test_no_thread_is_told_that_a_sound_database_is_malformed(site):
    site.run("run", *ON_MOUNT, "--", "sqlite3", "db", "CREATE TABLE t AS SELECT zeroblob(30000)")
    site.run("run", "--detach", "--name", "old", *ON_MOUNT, "--lock-term", 1, "--",
             "python3", "-uc", """
import signal, sqlite3, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
first, second = pool = [sqlite3.connect("db", check_same_thread=False) for _ in range(2)]
for db in pool: db.executescript("BEGIN; SELECT count(*) FROM t")
print("reading")
signal.sigwait([signal.SIGUSR1])
def read():
    try: second.execute("SELECT * FROM t").fetchall()
    except sqlite3.Error as why: print(why)
threading.Thread(target=read).start()""")
    site.wait_for_lines("old", 1)
    site.run("pause", "old")
    site.run("run", *ON_MOUNT, "--", "sh", "-c", INSERT)
    resume(site, "old")
    wake(site, "old")

    assert output_of_loser(site, "old") == ["reading"]
