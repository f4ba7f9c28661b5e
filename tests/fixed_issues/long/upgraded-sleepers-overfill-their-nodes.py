#!/usr/bin/python3
"""A node's processes may hold 95% of its memory, and those that do not fit wait. That must hold
while a fleet of sleepers is upgraded. 32 idle workers of 80 MiB sleep on four nodes of 300 MiB, and
`perdure upgrade --batch 32` gives them a new program of the same size. The script adds up what each
node's host processes really hold. No part is killed. CONTROL=1 restarts the workers with `run
--replace` instead."""

import collections
import os
import signal
import threading
import time

from process_case import (
    CONTROL,
    LIBRARY,
    PYTHON,
    events,
    give_up,
    logs,
    parts,
    perdure,
    processes,
    racks,
    start,
    until,
    verdict,
)

COUNT, NODE_MIB = 32, 300


def worker(version):
    return [
        PYTHON,
        "-c",
        f"""
import perdure
roads = bytearray(b"x") * (70 << 20)
jobs = perdure.Queue.open("queue-0", "tours")
print("ready {version}", flush=True)
while True:
    perdure.upgrade_point()
    jobs.take().ack()""",
    ]


signal.alarm(400)
racks(4, NODE_MIB, ("--storage", 0, "--ledger", 0))
options = ["--count", COUNT, "--grant", "queue-0", *LIBRARY]
start("idle", worker(1), *options)
if not until(lambda: sum(p["asleep"] for p in processes()) == COUNT, 200):
    give_up("the fleet never fell asleep: " + logs("idle-0"))
nodes = {name: part["pid"] for name, part in parts().items() if name.startswith("node")}
peak, is_over = collections.Counter(), False


def held_mib(node):
    total = 0
    for task in os.listdir(f"/proc/{node}/task"):
        try:
            for child in open(f"/proc/{node}/task/{task}/children").read().split():
                total += sum(
                    int(line.split()[1])
                    for line in open(f"/proc/{child}/status")
                    if line.startswith("RssAnon")
                )
        except OSError:
            pass
    return total >> 10


def watch():
    while not is_over:
        for name, pid in nodes.items():
            peak[name] = max(peak[name], held_mib(pid))
        time.sleep(0.1)


threading.Thread(target=watch, daemon=True).start()
if CONTROL:
    start("idle", worker(2), "--replace", *options)
else:
    perdure("upgrade", "idle-*", "--batch", COUNT, "--", *worker(2), timeout=150)
if not until(lambda: perdure("logs", "idle-*").stdout.count("ready 2") == COUNT, 150):
    give_up("not every worker runs the new program")
is_over = True
verdict(
    max(peak.values()) < 1.3 * NODE_MIB,
    f"nodes of {NODE_MIB} MiB held up to {dict(peak)} MiB, with {len(events('evicted'))} evictions",
)
