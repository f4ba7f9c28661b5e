"""Work that began under a lost lock does not land when the program lets go of that lock."""

import pytest
from conftest import eventually

HEAD = """
import errno, fcntl, os, queue, signal, sqlite3, threading
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1, signal.SIGUSR2])
def go_away():
    print("locked", flush=True)
    signal.sigwait([signal.SIGUSR1])
def attempt(change, *arguments):
    try:
        change(*arguments)
        print("done", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""
MOUNTS = ["--mount", "/locks=storage-0", "--mount", "/data=storage-1"]


@pytest.fixture
def site(empty_site):
    empty_site.up(nodes=1, storage=2, queue=0, ledger=0)
    shell(empty_site, "printf old | tee /locks/lock /locks/list /data/list")
    return empty_site


def shell(site, script: str) -> str:
    return site.run("run", *MOUNTS, "--", "sh", "-c", script).stdout


def interrupt(site, code: str, rival: str = "flock /locks/lock true") -> None:
    """Runs the rival while the holder is paused in `go_away`."""
    site.run("run", "--detach", "--name", "holder", "--lock-term", 1, *MOUNTS, "--",
             "/usr/bin/python3", "-c", HEAD + code)
    site.wait_for_lines("holder", 1)
    site.run("pause", "holder")
    shell(site, rival)
    site.run("resume", "--detach", "holder")
    site.wait_for_state("holder", "running")
    site.run("kill", "--signal", "USR1", "holder")


def release_once_the_change_has_begun(site) -> None:
    eventually(lambda: "EIO" in site.run("logs", "holder").stdout or "mkdir" in [
        thread["waits_in"] for thread in site.json("inspect", "holder")["threads"]])
    site.run("kill", "--signal", "USR2", "holder")


def outcomes(site) -> list[str]:
    site.run("wait", "holder")
    return site.run("logs", "holder").stdout.splitlines()[1:]


@pytest.mark.parametrize("is_flushed", [True, False])
@pytest.mark.parametrize("path", ["/locks/lock", "/data/list"])
def test_a_buffer_does_not_overwrite_the_next_holders_update_at_its_close(site, path, is_flushed):
    interrupt(site, f"""
file = open({path!r}, "r+")
lock = file if file.name == "/locks/lock" else open("/locks/lock")
fcntl.flock(lock, fcntl.LOCK_EX)
text = file.read()
file.seek(0)
go_away()
file.write(text.upper())
if {is_flushed}:
    attempt(file.flush)
fcntl.flock(lock, fcntl.LOCK_UN) if lock is file else lock.close()
attempt(file.close)
""", f"flock /locks/lock sh -c 'printf new > {path}'")

    assert outcomes(site) == ["EIO"] * (1 + is_flushed)
    assert shell(site, f"cat {path}") == "new"


@pytest.mark.parametrize("path", ["/locks/log", "/perdure/journal/log"])
def test_a_log_refuses_only_the_same_bytes_again(site, path):
    interrupt(site, f"""
log = os.open({path!r}, os.O_WRONLY | os.O_CREAT | os.O_APPEND)
with open("/locks/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    go_away()
    attempt(os.write, log, b"paid")
attempt(os.write, log, b"paid, lost the lock")
attempt(os.write, log, b"lost the lock")
""")

    assert outcomes(site) == ["EIO", "EIO", "done"]


@pytest.mark.parametrize("fresh_start", ["fcntl.flock(lock, fcntl.LOCK_EX)",
                                         "fcntl.flock(file, fcntl.LOCK_EX)",
                                         "os.pread(file, 9, 0)"])
def test_a_program_that_starts_afresh_carries_on(site, fresh_start):
    interrupt(site, f"""
lock, file = open("/locks/lock"), os.open("/locks/list", os.O_RDWR)
fcntl.flock(lock, fcntl.LOCK_EX)
os.pread(file, 9, 0)
go_away()
fcntl.flock(lock, fcntl.LOCK_UN)
attempt(os.write, file, b"one")
{fresh_start}
attempt(os.write, file, b"two")
""")

    assert outcomes(site) == ["EIO", "done"]
    assert shell(site, "cat /locks/list") == "two"


def test_a_new_lock_does_not_let_an_update_of_old_contents_through(site):
    interrupt(site, """
file = open("/locks/lock", "r+")
fcntl.flock(file, fcntl.LOCK_EX)
text = file.read()
file.seek(0)
go_away()
file.write(text.upper())
attempt(file.flush)
fcntl.flock(file, fcntl.LOCK_UN)
fcntl.flock(file, fcntl.LOCK_EX)
attempt(file.seek, 0)
""", "flock /locks/lock sh -c 'printf new > /locks/lock'")

    assert outcomes(site) == ["EIO", "EIO"]
    assert shell(site, "cat /locks/lock") == "new"


@pytest.mark.parametrize("is_pooled", [True, False])
def test_a_helper_threads_change_does_not_outlast_the_lock(site, is_pooled):
    interrupt(site, f"""
jobs = queue.SimpleQueue()
helper = threading.Thread(target=lambda: attempt(os.mkdir, jobs.get()))
if {is_pooled}:
    helper.start()
with open("/locks/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    go_away()
    jobs.put("/data/made")
    if not {is_pooled}:
        helper.start()
    signal.sigwait([signal.SIGUSR2])
""")
    release_once_the_change_has_begun(site)

    assert outcomes(site) == ["EIO"]
    assert shell(site, "ls /data") == "list\n"


# Each starts an older process, and defines `give`.
OLDER_PROCESSES = {
    "pipe": "r, w = os.pipe(); start_child(r); give = lambda: os.write(w, b'work')",
    "socket": "r, w = socket.socketpair(); start_child(r.fileno()); give = lambda: w.send(b'work')",
    "pool": "pool = multiprocessing.Pool(1); pool.apply(int)\n"
            "give = lambda: pool.apply_async(work); finish = lambda: (pool.close(), pool.join())",
    "executor": "pool = concurrent.futures.ProcessPoolExecutor(1); pool.submit(int).result()\n"
                "give = lambda: pool.submit(work); finish = pool.shutdown",
}
BESIDE_A_PROCESS = """
import concurrent.futures, multiprocessing, socket
def work(): attempt(os.mkdir, "/data/made")
def start_child(descriptor):
    if os.fork() == 0: os.read(descriptor, 9), work(), os._exit(0)
finish = os.wait
{}
with open("/locks/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    go_away()
    give()
    signal.sigwait([signal.SIGUSR2])
finish()
"""


@pytest.mark.parametrize("kind", OLDER_PROCESSES)
def test_an_older_childs_change_does_not_outlast_the_lock(site, kind):
    interrupt(site, BESIDE_A_PROCESS.format(OLDER_PROCESSES[kind]))
    release_once_the_change_has_begun(site)

    assert outcomes(site) == ["EIO"]
    assert shell(site, "ls /data") == "list\n"


def test_a_child_that_logs_the_holders_output_goes_on_once_the_lock_is_released(site):
    interrupt(site, """
import time
r, w = os.pipe()
if os.fork() == 0:
    attempt(os.mkdir, os.read(r, 99))
    os._exit(0)
os.dup2(w, 2)
with open("/locks/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    go_away()
    os.write(2, b"/data/log")
    time.sleep(0.5)
os.wait()
""")
    assert outcomes(site) == ["done"]


def test_a_child_that_keeps_a_log_can_write_its_refused_line_after_the_release(site):
    interrupt(site, """
(r, w), (answers, answer) = os.pipe(), os.pipe()
if os.fork() == 0:
    log = open("/data/log", "ab")
    for _ in range(2):
        log.write(os.read(r, 99))
        attempt(log.flush)
        os.write(answer, b"!")
    os._exit(0)
def record(line): os.write(w, line), os.read(answers, 1)
with open("/locks/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    go_away()
    record(b"during ")
record(b"after")
os.wait()
""")
    assert outcomes(site) == ["EIO", "done"]
    assert shell(site, "cat /data/log") == "during after"


def test_a_child_cannot_repeat_its_refused_update_under_the_next_lock(site):
    interrupt(site, """
(r, w), (answers, answer) = os.pipe(), os.pipe()
if os.fork() == 0:
    file = open("/data/list", "r+b")
    os.read(r, 1)
    file.write(file.read() + b"+")
    os.write(answer, b"!")
    for _ in range(2):
        os.read(r, 1)
        attempt(file.flush)
        os.write(answer, b"!")
    os._exit(0)
def ask(): os.write(w, b"!"), os.read(answers, 1)
with open("/locks/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    ask()
    go_away()
    ask()
with open("/locks/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    ask()
os.wait()
""", rival="flock /locks/lock sh -c 'printf rival >> /data/list'")
    assert outcomes(site) == ["EIO", "EIO"]
    assert shell(site, "cat /data/list") == "oldrival"


def test_sqlite_does_not_call_its_database_read_only(site):
    shell(site, "sqlite3 /locks/db 'CREATE TABLE legs (n)'")
    interrupt(site, """
db = sqlite3.connect("/locks/db")
db.execute("BEGIN IMMEDIATE").execute("SELECT * FROM legs").fetchall()
go_away()
try:
    db.execute("INSERT INTO legs VALUES (1)")
except db.Error as error:
    print(error)
""", "sqlite3 /locks/db '.timeout 600000' 'INSERT INTO legs VALUES (2)'")

    assert outcomes(site) in (["disk I/O error"], ["unable to open database file"])
    assert shell(site, "sqlite3 /locks/db 'SELECT * FROM legs'") == "2\n"
