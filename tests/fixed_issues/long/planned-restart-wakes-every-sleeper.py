#!/usr/bin/python3
"""A sleeping process "stays asleep through a site restart", and reserves no memory for the pages
that it has given up. So after `perdure down` and `up`, a fleet that fitted its nodes asleep must be
running and asleep again, and none may wait for memory. It has 24 idle workers of 80 MiB on four
nodes of 300 MiB. CONTROL=1 restarts the site by kill -9 in place of `down`."""

import time

from process_case import (
    CONTROL,
    IDLER,
    build,
    events,
    give_up,
    kill,
    perdure,
    processes,
    racks,
    start,
    until,
    verdict,
)

COUNT = 24
racks(4, 300)
start("idle", build(IDLER) + ["80"], "--count", COUNT)
if not until(lambda: sum(p["asleep"] for p in processes()) == COUNT, 150):
    give_up("the fleet never fell asleep")
time.sleep(3)
before = len(events("evicted"))
kill() if CONTROL else perdure("down")
perdure("up")
until(lambda: len(processes()) == COUNT)
awake, waiting = set(), set()
for _ in range(16):
    for p in processes():
        if p["state"] == "running" and not p["asleep"]:
            awake.add(p["name"])
        if "memory" in str(p["waiting_for"]) + str(p["stuck"]) + str(p["reason"]):
            waiting.add(p["name"])
    time.sleep(0.5)
verdict(
    not awake and not waiting,
    f"of {COUNT} sleepers, {len(awake)} came back awake and {len(waiting)} waited for memory, "
    f"with {len(events('evicted')) - before} evictions",
)
