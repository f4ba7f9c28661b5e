#!/usr/bin/python3
"""A renewal that is made within its term, and waits in its node, must succeed while the node can
reach the server. A program holds a lease of 20 s on ledger-0. The ledger is moved by a drain
(WAY=kill: it is killed, and starts again). Ten seconds later two of four disks stall for 9 s. The
program renews in that stall, with 4 s left. With CONTROL=1 the ledger is left where it is, and the
disks stall all the same. Needs root."""

import os
import signal
import time

from promises_world import (
    CONTROL,
    found,
    machines,
    perdure,
    pid_of,
    primary,
    python,
    state,
    unable,
    until,
    verdict,
    whole,
)

SOURCE = r"""
import time, perdure
ledger = perdure.Ledger.open("ledger-0")
lease = perdure.Lease.acquire(ledger.handle, "payroll", 20); began = time.time()
time.sleep(0.3); ledger.balance("firm")
print("ready", began)
time.sleep(lease.remaining() - 4)
left, began = lease.remaining(), time.time()
try: lease.renew(); print(f"KEPT: {left:.1f} {time.time() - began:.1f}")
except OSError as error: print(f"LOST: {left:.1f} {time.time() - began:.1f} {error}")
"""
found(4, ["ledger-0"])
perdure("ledger", "open", "firm", 1, check=True)
first = primary("ledger-0")
for name in (f"holder-{n}" for n in range(20)):  # One that the drain leaves alone.
    perdure("run", "-d", "--name", name, "--", "/bin/true", check=True)
    if state(name)["node"] != first.node:
        break
perdure("wait", name)
python(name, SOURCE, "--grant", "ledger-0", "--replace")


def out():
    return perdure("logs", name).stdout


if not until(lambda: "ready" in out()):
    unable("no start")
began = float(out().split()[1])


def at(t):
    return time.sleep(max(0, began + t - time.time()))


at(1.5)
before = pid_of("ledger-0")
if CONTROL:
    pass
elif os.environ.get("WAY") == "kill":
    os.kill(before, signal.SIGKILL)
else:
    perdure("drain", first.node, check=True)
at(6)
until(whole)
server, own = primary("ledger-0"), state(name)["node"]
pid = pid_of("ledger-0")
if time.time() > began + 14 or (pid == before) != CONTROL:
    unable("the ledger did not move in time")
stalled = [m for m in machines if m != server and m.node != own][:2]
at(15)
[m.stall(True) for m in stalled]
at(24)
[m.stall(False) for m in stalled]
if not until(lambda: state(name).get("state") == "exited"):
    unable("it did not end")
word, left, waited, *error = out().splitlines()[-1].split()
if float(left) < 3 or float(waited) < 5 or state(name).get("resumes") or pid_of("ledger-0") != pid:
    unable(f"something else happened: {out()} {state(name)}")
verdict(
    word == "KEPT:",
    f"{word} renew was called with {left} s left, and waited {waited} s. {' '.join(error)}",
)
