"""No work of a process lands once it has lost a file lock, whichever of its threads or children
would do it, and even if it lets go of that lock first."""

import pytest
from conftest import BUILD
from lost_locks import output_of_loser, resume

# It goes on at once after its resume, so that it races the node's own look at the lock.
HEAD = """
import concurrent.futures, contextlib, fcntl, mmap, multiprocessing, os, queue, socket, sqlite3
import threading, time, perdure
def go_away():
    resumes = perdure.status().resumes
    print("locked", flush=True)
    while perdure.status().resumes == resumes:
        time.sleep(0.005)
def work():
    with contextlib.suppress(OSError):
        os.mkdir("/data/made")
    print("done", flush=True)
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
    """Runs the rival while the holder is paused in `go_away`. The holder must print no more."""
    site.run("run", "--detach", "--name", "holder", "--lock-term", 1, *MOUNTS,
             "--bundle", BUILD / "python", "--env", f"PYTHONPATH={BUILD / 'python'}", "--",
             "/usr/bin/python3", "-c", HEAD + code)
    site.wait_for_lines("holder", 1)
    site.run("pause", "holder")
    shell(site, rival)
    resume(site, "holder")
    assert output_of_loser(site, "holder") == ["locked"]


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
    with contextlib.suppress(OSError):
        file.flush()
fcntl.flock(lock, fcntl.LOCK_UN) if lock is file else lock.close()
file.close()
""", f"flock /locks/lock sh -c 'printf new > {path}'")

    assert shell(site, f"cat {path}") == "new"


@pytest.mark.parametrize("letting_go", ["fcntl.flock(lock, fcntl.LOCK_UN)", "lock.close()",
                                        "os.dup2(0, lock.fileno())", "os._exit(0)",
                                        "os.execv('/bin/mkdir', ['mkdir', '/data/made'])"])
def test_it_does_not_get_over_the_loss_by_letting_go(site, letting_go):
    interrupt(site, f"""
lock = open("/locks/lock")
fcntl.flock(lock, fcntl.LOCK_EX)
go_away()
{letting_go}
work()
""")

    assert shell(site, "ls /data") == "list\n"


def test_a_loop_of_output_stops(site):
    """The stub may take such writes without a system call."""
    interrupt(site, """
lock = open("/locks/lock")
fcntl.flock(lock, fcntl.LOCK_EX)
go_away()
while True:
    os.write(1, b"mine\\n")
""")


# Each defines `give`, which has a helper call `work`.
HELPERS = {
    "new thread": "give = threading.Thread(target=work).start",
    "idle thread": "jobs = queue.SimpleQueue(); give = lambda: jobs.put(work)\n"
                   "threading.Thread(target=lambda: jobs.get()()).start()",
    "pipe": "r, w = os.pipe(); fork(lambda: os.read(r, 9)); give = lambda: os.write(w, b'work')",
    "socket": "r, w = socket.socketpair(); fork(lambda: r.recv(9)); give = lambda: w.send(b'work')",
    "pool": "pool = multiprocessing.Pool(1); pool.apply(int)\n"
            "give = lambda: pool.apply_async(work)",
    "executor": "pool = concurrent.futures.ProcessPoolExecutor(1); pool.submit(int).result()\n"
                "give = lambda: pool.submit(work)",
    "polling": "board = mmap.mmap(-1, 1); give = lambda: board.write(b'!')\n"
               "fork(lambda: [time.sleep(0.005) for _ in iter(lambda: board[0], 33)])",
}


@pytest.mark.parametrize("kind", HELPERS)
def test_a_helpers_change_does_not_outlast_the_lock(site, kind):
    interrupt(site, f"""
def fork(wait):
    if os.fork() == 0: wait(), work(), os._exit(0)
{HELPERS[kind]}
with open("/locks/lock") as lock:
    fcntl.flock(lock, fcntl.LOCK_EX)
    go_away()
    give()
time.sleep(3600)
""")

    assert shell(site, "ls /data") == "list\n"


def test_sqlite_commits_nothing(site):
    shell(site, "sqlite3 /locks/db 'CREATE TABLE legs (n)'")
    interrupt(site, """
db = sqlite3.connect("/locks/db")
db.execute("BEGIN IMMEDIATE").execute("SELECT * FROM legs").fetchall()
go_away()
try:
    db.execute("INSERT INTO legs VALUES (1)")
    db.commit()
except db.Error as error:
    print(error)
""", "sqlite3 /locks/db '.timeout 600000' 'INSERT INTO legs VALUES (2)'")

    assert shell(site, "sqlite3 /locks/db 'SELECT * FROM legs'") == "2\n"
