"""The load that is upgraded. Each release hands a *baton* to the next.

A baton is the stamp of the last writes before an upgrade point, one to a journal and one to a file.
They are still in flight at the point, as are transfers, and a lease is held. No point counts for a
job that has been worked on beside another thread, so the programs take turns in three manners:

- `first`: it takes its message before those writes and holds it, and has no second thread.
- `last`: it takes the message just before the point, and holds it beside a thread that pays.
- `after`: beside such a thread, it takes the message only after the point.

A program that is started as `busy` works as `first` does, but beside such a thread. None of its
points may count. It turns to `last` once the operator has made the folder `calm-RELEASE`.
"""

import ctypes
import errno
import os
import signal
import sys
import threading
import time
from pathlib import Path

import perdure
from worker import Clerk, call, chance, draining, finish, line, note

NAME = os.environ["CLIENT"]
# With `early` it fails before its first change, and with `late` after one round.
FAILS = sys.argv[1]
RELEASE = int(os.environ["RELEASE"])
IS_BUSY = sys.argv[2:] == ["busy"]
MANNER = "last" if IS_BUSY else ["last", "first", "after"][(RELEASE + ord(NAME[-1])) % 3]
CALLS = ctypes.CDLL(str(Path(__file__).with_name("libcheck_calls.so")))
BATON = Path(f"/data/baton-{NAME}")
BATON_BYTES = 17
# More than the buffer that a blocking call first offers for its reply.
PARCEL_BYTES = 6000
side_has_paid = threading.Event()


def find_batons():
    """The file's and the journal's, and the journal's end."""
    in_file = BATON.read_text()[:16] if BATON.exists() else None
    if not in_file:
        return [None, None, 0]
    journal = os.open("/perdure/journal/log", os.O_RDONLY)
    end = os.fstat(journal).st_size
    try:
        return [in_file, os.pread(journal, 16, end - BATON_BYTES).decode(), end]
    except OSError as error:
        return [in_file, errno.errorcode[error.errno], end]


def pay_in_cpp():
    out = (ctypes.c_int64 * 4)()

    def act(stamp):
        if error := CALLS.check_transfer(stamp.encode(), chance.randrange(2), out):
            raise OSError(error, "")
        return out[:3]
    call("transfer", act, cents=1, language="c++")
    if out[3]:
        note(mark="interrupted")


def pay_in_python(ledger):
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.005)
    call("transfer", lambda stamp: ledger.transfer("bank", "shop", 1, stamp), cents=1,
         language="python")
    signal.setitimer(signal.ITIMER_REAL, 0)


def pay_on_the_side():
    """This thread knows nothing of upgrade points."""
    ledger = perdure.Ledger.open("ledger-0")
    while not draining.is_set():
        call("transfer", lambda stamp: ledger.transfer("bank", "shop", 1, stamp), cents=1)
        side_has_paid.set()
        time.sleep(chance.random() * 0.02)


def await_a_new_side_payment():
    for _ in range(2):  # The first may have begun already.
        side_has_paid.clear()
        side_has_paid.wait()


class Relay:
    def __init__(self, has_predecessor):
        self.ledger = perdure.Ledger.open("ledger-0")
        self.parcels = perdure.Queue.open("queue-0", f"parcels-{NAME}")
        self.empty = perdure.Queue.open("queue-0", "empty")
        if FAILS == "early":
            print("it fails", file=sys.stderr)
            note(mark="fail")
            os._exit(4)
        # Its predecessor held both for good.
        ledger = self.ledger.handle
        while not call("claim", lambda _: perdure.Lease.acquire(ledger, NAME, 3600).token):
            time.sleep(0.1)
        if has_predecessor:
            call("inherit", lambda _: self.parcels.dequeue().body.decode())
        self.clerk = Clerk()
        self.baton = os.open(BATON, os.O_WRONLY | os.O_CREAT, 0o666)

    def work(self):
        size = chance.randrange(16, 900)
        # Only the upgrade point flushes this.
        call("say", lambda stamp: sys.stdout.buffer.write(line(stamp, size)), size=size)
        call("log", lambda stamp: perdure.journal("log").append(line(stamp, size)), size=size)
        chance.choice([pay_in_cpp, lambda: pay_in_python(self.ledger)])()
        chance.choice([self.clerk.do_memory, self.clerk.do_held, self.clerk.do_create])()
        self.clerk.do_append()

    def run_a_round(self):
        self.work()
        jobs, appends = [], []

        def collect(_):
            jobs.append(self.parcels.try_take())
            return jobs[0].body.decode()

        def pass_baton(stamp):
            os.pwrite(self.baton, line(stamp, 16), 0)
            appends.append(perdure.journal("log").start_append(line(stamp, 16)))
        call("post", lambda stamp: self.parcels.enqueue(line(stamp, PARCEL_BYTES)))
        manner = "first" if IS_BUSY and not os.path.exists(f"/data/calm-{RELEASE}") else MANNER
        if manner == "first":
            call("collect", collect)
        collecting = note(op="collect") if manner == "last" else None
        paying = note(op="transfer", cents=3)
        transfer = self.ledger.start_transfer("bank", "shop", 3, paying)
        pass_baton(baton := note(op="baton", size=16))
        parcel = collect(None) if collecting else None
        perdure.upgrade_point()
        if collecting:
            finish(collecting, lambda: parcel)
        elif MANNER == "after":
            call("collect", collect)
        finish(paying, transfer.wait)
        finish(baton, appends[0].wait)
        if FAILS == "late":
            if MANNER != "first":  # Its own writes began before the take, and so do not count.
                await_a_new_side_payment()
            note(mark="fail")
            os._exit(5)
        if chance.random() < 0.1:
            call("idle", lambda _: self.empty.take(0.3))
        call("shred", lambda _: jobs[0].ack())


def main():
    signal.signal(signal.SIGTERM, lambda *_: draining.set())
    signal.signal(signal.SIGALRM, lambda *_: None)
    sys.excepthook = lambda _, error, __: (note(failure=repr(error)), os._exit(3))
    threading.excepthook = lambda failure: sys.excepthook(None, failure.exc_value, None)
    batons = find_batons()
    note(mark="start", found=batons, fails=FAILS, has_tmp=os.path.exists("/tmp/private"))
    relay = Relay(batons[0] is not None)
    side = threading.Thread(target=pay_on_the_side, name="side")
    signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGALRM})
    if MANNER != "first":
        side.start()
    signal.pthread_sigmask(signal.SIG_UNBLOCK, {signal.SIGALRM})
    while not draining.is_set():
        relay.run_a_round()
        time.sleep(chance.random() * 0.03)
    if MANNER != "first":
        side.join()
    note(mark="end")


main()
