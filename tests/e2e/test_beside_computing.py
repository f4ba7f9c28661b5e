"""What must hold although a program makes no system call for long, or has only just resumed."""

from crashes import await_life, crash


def python(program):
    return ["/usr/bin/python3", "-Suc", "import fcntl, os, time\n" + program]


LOCKER = """
if os.fork() == 0:
    book = os.open("/job/book", os.O_WRONLY | os.O_CREAT)
    fcntl.flock(book, fcntl.LOCK_EX), os.write(book, b"entry"), os._exit(0)
os.wait(), print("reaped")
while True: pass
"""


def test_a_childs_lock_is_free_while_its_parent_computes(lone):
    mount = ("--mount", "/job=storage-0")
    lone.run("run", "--detach", "--name", "solver", *mount, "--", *python(LOCKER))
    lone.wait_for_lines("solver", 1)

    lone.run("run", *mount, "--", "flock", "/job/book", "true")


STAMPER = """
file = os.open("/dev/shm/beat", os.O_WRONLY | os.O_CREAT)
os.unlink("/dev/shm/beat")
start = time.time_ns()
os.fstat(file)
sum(range(3_000_000))
os.write(file, b"x")
print(os.fstat(file).st_mtime_ns - start > 1_000_000)
"""


def test_a_private_file_bears_the_time_of_its_write(lone):
    assert lone.run("run", "--", *python(STAMPER)).stdout == "True\n"


CACHE = """
blocks, resumed = [], os.open("/perdure/resumed", os.O_RDONLY)
def fill():
    try:
        while len(blocks) < 999: blocks.append(b"x" * (1 << 20))
    except MemoryError: del blocks[-4:]
    print(len(blocks))
fill(), os.read(resumed, 64), fill()
"""


def test_the_memory_limit_holds_right_after_a_resume(lone):
    lone.run("run", "--detach", "--name", "cache", "--memory", "100M", "--", *python(CACHE))
    lone.wait_for_lines("cache", 1)
    lone.run("checkpoint", "cache")

    crash(lone, await_life(lone, "cache", 0, 1), "site")

    assert lone.wait_for_state("cache", "exited", "parked")["state"] == "exited"
    before, after = map(int, lone.run("logs", "cache").stdout.split())
    assert 50 < before <= 100 and after <= 110
