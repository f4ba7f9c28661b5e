#!/usr/bin/python3
"""A renewal that is made within its term, and waits in its node, must succeed while the node can
reach the lease's server. A program holds a lease of 4 s on ledger-0, and renews it every second.
storage-0, another server, is stopped for 10 s. The program holds a file lock there. With WAY=burst
it holds none, but writes a file there in small pieces. FAULT=freeze stops storage-0's host process
with SIGSTOP, in place of `down --only`. With CONTROL=1 it has no burst (O_SYNC, from another
thread) and no lock, and storage-0 is stopped all the same. Needs root."""

import contextlib
import os
import signal
import time

from promises_world import (
    CONTROL,
    found,
    having,
    perdure,
    pid_of,
    primary,
    python,
    say,
    servers,
    state,
    unable,
    until,
    verdict,
)

WAY = os.environ.get("WAY", "lock")
SOURCE = r"""
import fcntl, os, sys, threading, time, perdure
way = sys.argv[1]
fd = os.open("/m/file", os.O_WRONLY | os.O_CREAT | (os.O_SYNC if way == "control" else 0))
if way == "lock": fcntl.flock(fd, fcntl.LOCK_EX)
sent = time.monotonic()
lease = perdure.Lease.acquire(perdure.Ledger.open("ledger-0").handle, "payroll", 4)
def write():
    while True: os.write(fd, b"x" * 100); time.sleep(0.01)
if way == "control": threading.Thread(target=write, daemon=True).start()
print("ready")
for turn in range(int(sys.argv[2])):
    while way == "burst" and time.monotonic() < sent + 1: os.write(fd, b"x" * 100); sum(range(100000))
    if way != "burst": time.sleep(1)
    began = time.monotonic(); left, sent = sent + 4 - began, began
    try: lease.renew()
    except OSError as error:
        print(f"LOST: renew was called with {left:.1f} s of 4 left, waited {time.monotonic() - began:.1f} s, and gave {error}" if left > 1 else "LATE"); break
else: print("KEPT")
"""
found(4)
python(
    "holder",
    SOURCE,
    "--grant",
    "ledger-0",
    "--mount",
    "/m=storage-0",
    arguments=["control" if CONTROL else WAY, os.environ.get("TURNS", 20)],
)


def out():
    return perdure("logs", "holder").stdout


if not until(lambda: "ready" in out()):
    unable("no start")
time.sleep(2.4)
home = having("storage-0")[0][0]
if os.environ.get("FAULT") == "freeze":
    pid = pid_of("storage-0")
    say(primary("storage-0"), primary("ledger-0"), state("holder")["node"])
    os.kill(pid, signal.SIGSTOP)
    time.sleep(10)
    with contextlib.suppress(OSError):
        os.kill(pid, signal.SIGCONT)
else:
    perdure("down", "--only", "storage-0", on=home, check=True)
    time.sleep(float(os.environ.get("AWAY", 10)))
    if (
        perdure("queue", "length", "x").returncode == 124
        or servers()["ledger-0"]["state"] != "running"
    ):
        unable("the ledger was away too")
    perdure("up", "--only", "storage-0", on=home, check=True, timeout=70)
if not until(lambda: state("holder").get("state") == "exited", 90):
    unable("it did not end: " + out())
last = out().splitlines()[-1]
if last == "LATE" or not last.startswith(("LOST", "KEPT")):
    unable(last)
verdict(last == "KEPT", last)
