#!/usr/bin/python3
"""Right: nothing renews a lease for a dead holder. A parent waits for a job on a queue's handle.
Its child holds a lease of 3 s on that handle, makes a renewal, and is killed. A rival must get the
lease. With CONTROL=1 the child makes no renewal. With CRASH=1 the node crashes after the child's
death."""

import os

from case import LIBRARY, PYTHON, crash, finish, logs, perdure, ready, start, state, verdict

perdure("up")
HOLDER = r"""
import os, signal, sys, time, perdure
from perdure._library import Op
jobs = perdure.Queue.open("queue-0", "jobs")
(up, to_parent), (down, to_child) = os.pipe(), os.pipe()
if (child := os.fork()) == 0:
    lease = perdure.Lease.acquire(jobs.handle, "upkeep", 3)
    os.write(to_parent, b"x"), os.read(down, 1)
    if sys.argv[1] == "renew":
        renewal = jobs.handle.start(Op.LEASE_RENEW, [lease.token], decode=lambda reply: reply)
    os.write(to_parent, b"x"), time.sleep(999)
os.read(up, 1)
take = jobs.start_take()
os.write(to_child, b"x"), os.read(up, 1), time.sleep(0.5)
os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
print("ready", flush=True)
take.wait()
"""
RIVAL = r"""
import errno, time, perdure
jobs = perdure.Queue.open("queue-0", "jobs")
while True:
    try:
        perdure.Lease.acquire(jobs.handle, "upkeep", 3)
        break
    except OSError as error:
        assert error.errno == errno.EAGAIN
        time.sleep(0.2)
print("got it")
"""
how = "idle" if os.environ.get("CONTROL") == "1" else "renew"
start("holder", [PYTHON, "-c", HOLDER, how], "--grant", "queue-0", *LIBRARY)
ready("holder")
assert "ready" in logs("holder"), logs("holder")
if os.environ.get("CRASH") == "1":
    crash("node-0")
start("rival", [PYTHON, "-c", RIVAL], "--grant", "queue-0", *LIBRARY)
got = finish("rival", 40) == "got it"
assert state("holder")["state"] != "exited", logs("holder")
verdict(
    got, "the lease passed on" if got else "a killed child's lease of 3 s was still held after 40 s"
)
