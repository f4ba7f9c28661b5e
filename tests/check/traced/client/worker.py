"""The load. It runs under Perdure, and tells the recorder what it asks and what it gets.

Every event names the one before it by its hash, so the events of all lives form a tree. The hash
of an ask is its *stamp*, which the request carries. So each effect shows which history caused it.
"""

import ctypes
import errno
import fcntl
import hashlib
import json
import os
import random
import select
import signal
import socket
import subprocess
import sys
import threading
import time
import zlib
from functools import partial
from pathlib import Path

import perdure

RUN = os.environ["RUN"]
# One `perdure run` of a relay has many programs, and may try one release more than once.
if "RELEASE" in os.environ:
    RUN += f"+{os.environ['RELEASE']}+{os.urandom(4).hex()}"
HOME = Path("/data/homes") / RUN
PAGE = 4096
PAGES = 256
BULK_BYTES = 8 << 20
LOCKED_LINE = 32
TERM_S = 1.5
LIBRARY = ctypes.CDLL(str(Path(perdure.__file__).with_name("libperdure.so")))
LIBC = ctypes.CDLL(None)
TFD_TIMER_ABSTIME = 1
# Every choice is a fresh input, which a replay has to repeat.
chance = random.SystemRandom()
draining = threading.Event()


class Chain:
    def __init__(self):
        self.lock = threading.Lock()
        self.last = RUN

    def note(self, **fields):
        with self.lock:
            text = json.dumps({"run": RUN, "after": self.last, "clock": time.monotonic_ns(),
                               "thread": threading.current_thread().name, **fields}).encode()
            self.last = hashlib.sha256(text).hexdigest()[:16]
            LIBRARY.perdure_trace(text, ctypes.c_size_t(len(text)))
            return self.last


note = Chain().note


def finish(stamp, act):
    try:
        outcome = {"value": act()}
    except OSError as error:
        outcome = {"error": errno.errorcode[error.errno]}
    note(answers=stamp, **outcome)
    return outcome.get("value")


def call(op, act, **arguments):
    """Records `act(stamp)`, and gives its value, or None if it failed."""
    stamp = note(op=op, **arguments)
    return finish(stamp, lambda: act(stamp))


def line(stamp, size):
    return (stamp * (size // len(stamp) + 1))[:size].encode() + b"\n"


def write_line(op, descriptor, sync, largest=300):
    size = chance.randrange(16, largest)

    def act(stamp):
        rest = line(stamp, size)
        while rest:
            rest = rest[os.write(descriptor, rest):]
        if sync:
            os.fsync(descriptor)
    call(op, act, size=size, synced=sync)


def overwrite(descriptor, at, size, stamp):
    """Fills those bytes with a stamp, and gives the one that filled them before."""
    old = os.pread(descriptor, size, at)
    rest = stamp.encode() * (size // len(stamp))
    while rest:
        rest = rest[os.pwrite(descriptor, rest, at + size - len(rest)):]
    return stamp_in(old, size)


def stamp_in(old, size):
    return old[:16].strip(b"\0").decode() if old == old[:16] * (size // 16) else "a mixture"


class Clerk:
    """Each `do_` method is one kind of work."""

    def __init__(self):
        appending = os.O_WRONLY | os.O_APPEND | os.O_CREAT
        self.shared = os.open("/data/shared", appending, 0o666)
        self.journal = os.open("/perdure/journal/file", appending)
        self.ledger = perdure.Ledger.open("ledger-0")
        self.queue = perdure.Queue.open("queue-0", "jobs")
        self.memory = bytearray(PAGE * PAGES)
        self.private = os.open("/tmp/private", os.O_RDWR | os.O_CREAT)
        self.slots = os.open(f"/data/slots-{RUN}", os.O_RDWR | os.O_CREAT)
        self.timer, self.due_ns = LIBC.timerfd_create(time.CLOCK_REALTIME, os.O_CLOEXEC), 0
        self.held = None
        self.hold_another_file()

    def do_print(self):
        write_line("print", 1, False, chance.choice([100, 100, 20000]))

    def do_print_error(self):
        write_line("print_error", 2, False)

    def do_append(self):
        for _ in range(chance.choice([1, 1, 12])):
            write_line("append", self.shared, chance.random() < 0.2)

    def do_journal_file(self):
        write_line("journal_file", self.journal, chance.random() < 0.7)

    def do_journal(self):
        size = chance.randrange(16, 2000)
        call("journal", lambda stamp: perdure.journal("calls").append(line(stamp, size)), size=size)

    def do_create(self):
        """Every step fails if it is run twice."""
        def act(stamp):
            draft = f"/data/drafts/{stamp}"
            os.mkdir(draft)
            with open(f"{draft}/a", "xb") as file:
                file.write(line(stamp, 16))
            os.link(f"{draft}/a", f"{draft}/b")
            os.unlink(f"{draft}/a")
            os.rename(f"{draft}/b", f"/data/made/{stamp}")
            os.rmdir(draft)
        call("create", act, size=16)

    def do_transfers(self):
        started = []
        for _ in range(chance.randrange(1, 6)):
            cents, cancel = chance.randrange(1, 100), chance.random() < 0.3
            stamp = note(op="transfer", cents=cents, cancel=cancel)
            started.append((stamp, self.ledger.start_transfer("bank", "shop", cents, stamp)))
            if cancel:
                started[-1][1].cancel()
        for stamp, transfer in started:
            finish(stamp, transfer.wait)

    def do_keyed_transfer(self):
        """All workers draw from the keys of the last ten seconds. A few ask for another amount."""
        key = str(int(time.time() * 10) - chance.randrange(100))
        cents = chance.choice([5] * 9 + [6])

        def act(stamp):
            paid = self.ledger.transfer_once(key, "bank", "shop", cents, stamp)
            if paid.repeated:
                note(repeats=paid.entry, key=key)
                raise OSError(errno.EALREADY, "")
            return paid[:3]
        call("transfer", act, cents=cents, key=key)

    def do_identity(self):
        call("identity", lambda _: [socket.gethostname(), Path("/etc/machine-id").read_text(),
                                    os.getpid()])

    def do_move(self):
        """The working folder and a decoy swap their names."""
        def act(_):
            for old, new in ("ac", "ba", "cb"):
                os.rename(HOME / old, HOME / new)
            return Path("owner").read_text()
        call("move", act)

    def do_enqueue(self):
        call("enqueue", self.queue.enqueue)

    def do_child(self):
        script = 'echo $0 | cat >> /data/children; echo $0 | rev'
        call("child", lambda stamp: subprocess.check_output(["sh", "-c", script, stamp], text=True),
             size=16)

    def do_send(self):
        def act(stamp):
            with socket.socket() as peer:
                peer.connect((os.environ["RECORDER"], int(os.environ["RECORDER_PORT"])))
                peer.sendall(line(stamp, 16))
                peer.recv(1)
        call("send", act, size=16)

    def do_sleep(self):
        seconds = chance.choice([0.01, 0.05, 0.4])
        call("sleep", lambda _: time.sleep(seconds), seconds=seconds)

    def do_deadline(self):
        """Looks at a timer for a time of day, between two readings of that clock."""
        def act(_):
            return [time.time_ns(), bool(select.select([self.timer], [], [], 0)[0]), time.time_ns()]
        if not self.due_ns or call("deadline", act, due_ns=self.due_ns)[1]:
            self.due_ns = time.time_ns() + 2 * 10**9
            setting = (ctypes.c_int64 * 4)(0, 0, *divmod(self.due_ns, 10**9))
            LIBC.timerfd_settime(self.timer, TFD_TIMER_ABSTIME, setting, None)

    def do_memory(self):
        """Swaps a stamp into one page of the heap and of /tmp, and shows what was there."""
        page = chance.randrange(PAGES)

        def act(stamp):
            at = page * PAGE
            old = [bytes(self.memory[at:at + 16]), os.pread(self.private, 16, at)]
            self.memory[at:at + 16] = stamp.encode()
            os.pwrite(self.private, stamp.encode(), at)
            return [text.strip(b"\0").decode() for text in old]
        call("memory", act, page=page)

    def do_overwrite(self):
        """One of eight places of a mounted file, of 16 bytes to 256 KiB."""
        size = 16 << 2 * chance.randrange(8)
        call("overwrite", partial(overwrite, self.slots, size, size), page=f"slot {size}")

    def hold_another_file(self):
        """Leaves a handle to a file whose name now means another one."""
        def act(stamp):
            if self.held is not None:
                os.close(self.held)
            path = f"/data/decoy-{RUN}"
            self.held = os.open(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
            Path(path + ".new").write_text("another file")
            os.rename(path + ".new", path)
        call("hold", act)

    def do_held(self):
        """Writes at the cursor, and reads the whole file back."""
        def act(stamp):
            os.write(self.held, stamp.encode())
            return os.pread(self.held, 65536, 0).decode()
        call("held", act)
        if chance.random() < 0.1:
            self.hold_another_file()

    def run(self, between=lambda: None):
        kinds = [getattr(self, name) for name in dir(self) if name.startswith("do_")]
        # The driver waits for one of these after most faults.
        kinds += [self.do_journal] * 3
        while not draining.is_set():
            chance.choice(kinds)()
            time.sleep(chance.random() * 0.01)
            between()


class LoneClerk(Clerk):
    """For a program of one thread, whose stub serves its waits and starts. It makes long calls."""

    def __init__(self):
        super().__init__()
        self.bulk = b""
        self.bulk_file = os.open("/tmp/bulk", os.O_RDWR | os.O_CREAT)

    def do_bulk(self):
        def act(stamp):
            old, self.bulk = self.bulk, stamp.encode() * (BULK_BYTES // len(stamp))
            return [stamp_in(old, BULK_BYTES), overwrite(self.bulk_file, 0, BULK_BYTES, stamp)]
        if chance.random() < 0.2:
            call("memory", act, page="bulk")


def consume():
    ledger = perdure.Ledger.open("ledger-0")
    queue = perdure.Queue.open("queue-0", "jobs")
    while not draining.is_set():
        seconds = chance.choice([0.001, 0.05, 0.5])
        if chance.random() < 0.3:
            call("dequeue", lambda _: queue.dequeue(seconds).body.decode(), seconds=seconds)
            continue
        jobs = []

        def take(_):
            jobs.append(queue.take(seconds))
            return jobs[0].body.decode()

        def give_back(_):
            if releases:  # A close alone mostly sets it aside, so that nobody takes it again.
                jobs[0].release()
            queue.handle.close()
        body = call("take", take, seconds=seconds)
        time.sleep(chance.random() * 0.1)
        if body and chance.random() < 0.2:
            releases = jobs[0].id % 2 == 1
            call("give_back", give_back, job=body, releases=releases, deliveries=jobs[0].deliveries)
            queue = perdure.Queue.open("queue-0", "jobs")
        elif body:
            call("transfer", lambda stamp: ledger.transfer("bank", "shop", 1, stamp), cents=1,
                 job=body)
            call("ack", lambda _: jobs[0].ack(), job=body)


def count_under_lock():
    """Each line holds its own number, which is right only if nobody else got in between."""
    def act(stamp, lock):
        file = os.open(f"/locked/{lock.__name__}", os.O_RDWR | os.O_APPEND | os.O_CREAT, 0o666)
        try:
            lock(file, fcntl.LOCK_EX)
            number = os.fstat(file).st_size // LOCKED_LINE
            time.sleep(chance.random() * 0.05)
            os.write(file, f"{stamp} {number:14}\n".encode())
            os.fsync(file)
        finally:
            os.close(file)
    while not draining.is_set():
        lock = chance.choice([fcntl.flock, fcntl.lockf])
        call(lock.__name__, lambda stamp: act(stamp, lock))
        time.sleep(chance.random() * 0.1)


def pay_under_lease():
    ledger = perdure.Ledger.open("ledger-0")
    while not draining.is_set():
        time.sleep(chance.random() * 0.3)
        leases = []

        def acquire(_):
            leases.append(perdure.Lease.acquire(ledger.handle, "turn", TERM_S))
            return leases[0].token
        if call("acquire", acquire, seconds=TERM_S) is None:
            continue
        with leases[0] as lease:
            for _ in range(3):
                time.sleep(chance.choice([0.02] * 20 + [TERM_S]))
                call("transfer", partial(ledger.under(lease).transfer, "bank", "shop", 2),
                     cents=2, token=lease.token)


def read_input():
    """Slowly, and the rest at once when it is told to end."""
    def act(_):
        piece = os.read(0, 1 << 20 if draining.is_set() else chance.randrange(1, 4000))
        return [len(piece), zlib.crc32(piece)]
    while call("read", act)[0]:
        draining.wait(chance.random() * 0.3)


def settle():
    for name, owner in (("b", "a decoy"), ("a", RUN)):
        (HOME / name).mkdir(parents=True)
        (HOME / name / "owner").write_text(owner)
    os.chdir(HOME / "a")


def work_alone(awaited):
    def take_signals():
        while taken := signal.sigtimedwait(awaited, 0):
            note(mark="signal") if taken.si_signo == signal.SIGUSR1 else draining.set()
    LoneClerk().run(take_signals)
    read_input()


def work_in_threads(awaited):
    threads = [threading.Thread(target=work, name=work.__name__)
               for work in (Clerk().run, consume, count_under_lock, pay_under_lease, read_input)]
    for thread in threads:
        thread.start()
    while signal.sigwait(awaited) == signal.SIGUSR1:
        note(mark="signal")
    draining.set()
    for thread in threads:
        thread.join()


def main():
    # A thread that dies must not go unnoticed.
    threading.excepthook = lambda failure: (note(failure=repr(failure.exc_value)), os._exit(3))
    awaited = {signal.SIGUSR1, signal.SIGTERM}
    signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
    note(mark="start")
    settle()
    (work_alone if "alone" in sys.argv else work_in_threads)(awaited)
    note(mark="end")


if __name__ == "__main__":
    main()
