#!/usr/bin/python3
"""A renewal that is made within its term, and waits in its node, must succeed while the node can
reach the server. A --parallel program holds a lease on ledger-0, and the ledger is moved by a
drain. Over ten seconds later the program fills 32 MiB and renews with under two seconds left. The
renewal waits for that checkpoint, which takes longer on its node's link of 150 Mbit/s. With
CONTROL=1 there is no drain. Needs root."""

import time

from promises_world import (CONTROL, found, machines, perdure, primary, python, sh, state, unable,
                            until, verdict)

SOURCE = r"""
import os, time, perdure
ledger = perdure.Ledger.open("ledger-0")
lease = perdure.Lease.acquire(ledger.handle, "payroll", 20)
print("acquired"); time.sleep(2); ledger.balance("firm"); print("ready")
time.sleep(lease.remaining() - 1.8)
heap = os.urandom(32 << 20)
left, began = lease.remaining(), time.time()
try: lease.renew(); print(f"KEPT: {left:.1f} {time.time() - began:.1f}")
except OSError as error: print(f"LOST: {left:.1f} {time.time() - began:.1f} {error}")
"""
# Or else the slow link may make the node shed the holder's shard.
found(4, ["ledger-0"], "balance_after_s = 3600")
perdure("ledger", "open", "firm", 1, check=True)
first = primary("ledger-0")
for name in (f"holder-{n}" for n in range(20)):  # One that the drain leaves alone.
    perdure("run", "-d", "--name", name, "--", "/bin/true", check=True)
    if state(name)["node"] != first.node:
        break
perdure("wait", name)
python(name, SOURCE, "--grant", "ledger-0", "--replace", "--parallel=2")


def out():
    return perdure("logs", name).stdout


if not until(lambda: "ready" in out()):
    unable("no start")
time.sleep(1.5)
if not CONTROL:
    perdure("drain", first.node, check=True)
own = next(machine for machine in machines if machine.node == state(name)["node"])
sh(*own.enter(), *"tc qdisc add dev eth0 root tbf rate 150mbit burst 256k latency 20ms".split())
if not until(lambda: state(name).get("state") == "exited", 60):
    unable("it did not end")
word, left, waited, *error = out().splitlines()[-1].split()
if float(left) < 0.3 or float(waited) < float(left) + 0.2 or state(name).get("resumes"):
    unable(f"the renewal was late or quick, or the process moved: {out()}")
verdict(
    word == "KEPT:",
    f"{word} renew was called with {left} s left, and waited {waited} s. {' '.join(error)}",
)
