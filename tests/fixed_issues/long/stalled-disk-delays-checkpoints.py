#!/usr/bin/python3
"""Four machines run 16 processes that each change 1 MiB between checkpoints. For 25 s one disk
answers only once in 3 s, and no coordinator moves its shards. Right: no checkpoint gets older than
two intervals, whether that node leads the shard or follows it. With CONTROL=1 the disk does not
stall. Needs root."""

import time

from promises_world import CONTROL, ask, found, having, machines, python, unable, until, verdict

COUNT = 16
PROGRAM = """
import os, time
heap = bytearray(1 << 20)
while True:
    heap[:] = os.urandom(len(heap))
    time.sleep(1)
"""


def processes() -> list[dict]:
    return ask("ps").get("processes", [])


found(4, ["storage-0"])
for number in range(COUNT):
    python(f"worker-{number}", PROGRAM)
if not until(lambda: sum(p["checkpoints"] >= 2 for p in processes()) == COUNT, 60, 1):
    unable("the processes have no checkpoints")
for machine, part in having("coordinator"):
    machine.hold(part)
nodes = [p["node"] for p in processes()]
stalled = max(machines, key=lambda machine: nodes.count(machine.node))

oldest = {"leads": 0.0, "follows": 0.0}
end = time.time() + 25
while time.time() < end:
    stalled.stall(not CONTROL)
    pulse_end = time.time() + 3
    while time.time() < pulse_end:
        for process in processes():
            role = "leads" if process["node"] == stalled.node else "follows"
            oldest[role] = max(oldest[role], process["checkpoint_age_s"])
        time.sleep(0.2)
    stalled.stall(False)
    time.sleep(0.002)
if not all(oldest.values()):
    unable(f"no process was seen in some role: {oldest}")
verdict(max(oldest.values()) < 10, f"the oldest checkpoints, in s, by the node's role: {oldest}")
