#!/usr/bin/python3
"""A storage server's machine freezes while it sends large records over a link of 4 Mbit/s, and its
kernel goes on sending what it has taken. Right: another node runs the server within 3.5 s. With
CONTROL=1 the link is quick. Needs root."""

import datetime
import time

from promises_world import (
    CONTROL,
    LOGS,
    found,
    having,
    machines,
    perdure,
    primary,
    python,
    sh,
    state,
    unable,
    until,
    verdict,
)

RATE = "1000mbit" if CONTROL else "4mbit"
PROGRAM = """
import os, sys, time
fd = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
while True:
    os.pwrite(fd, os.urandom(2_000_000)[:100], 0)
    os.fsync(fd)
    time.sleep(0.02)
"""

found(4, ["storage-0"])
for machine, part in having("coordinator"):
    machine.hold(part)
sender = primary("storage-0")
# The random bytes that a program reads go into its log, and so over its node's links.
writers = 0
for number in range(60):
    name = f"writer-{number}"
    python(name, PROGRAM, "--mount", "/m=storage-0", arguments=[f"/m/{number}"])
    if state(name)["node"] != sender.node:
        perdure("kill", name, check=True)
    elif (writers := writers + 1) == 2:
        break
else:
    unable("too few programs run on the server's node")
time.sleep(4)
sh(*sender.enter(), *f"tc qdisc add dev eth0 root tbf rate {RATE} burst 32k latency 200ms".split())
time.sleep(3)
if primary("storage-0") != sender:
    unable("the server has moved")
frozen_at = time.time()
sender.freeze(True)


def delays() -> list[float]:
    starts = [
        datetime.datetime.fromisoformat(line[:23]).timestamp()
        for machine in machines
        for line in open(f"{LOGS}/{machine.node}")
        if "storage-0 runs here as" in line
    ]
    return [round(start - frozen_at, 1) for start in starts if start > frozen_at]


took = until(delays, 90)
verdict(took and min(took) < 3.5, f"the server ran elsewhere after {took} s")
