#!/usr/bin/python3
"""Four machines run 16 processes that each change 4 MiB between checkpoints. One disk answers only
four times a second, so it is left behind. Then another machine is lost. Right: each process that
has kept its node takes a signal within 10 s. With CONTROL=1 no disk is slow. Needs root."""

import threading
import time

from promises_world import (CONTROL, ask, found, having, machines, perdure, python, unable, until,
                            verdict)

COUNT = 16
PROGRAM = """
import os, signal, time
signal.signal(signal.SIGUSR1, lambda *_: None)
heap = bytearray(4 << 20)
while True:
    heap[:] = os.urandom(len(heap))
    time.sleep(1)
"""


def processes() -> list[dict]:
    return ask("ps").get("processes", [])


def keep_slow() -> None:
    while True:
        machines[3].stall(True)
        time.sleep(0.25)
        machines[3].stall(False)


found(4, ["storage-0"])
for number in range(COUNT):
    python(f"worker-{number}", PROGRAM)
if not until(lambda: sum(p["checkpoints"] >= 2 for p in processes()) == COUNT, 60, 1):
    unable("the processes have no checkpoints")
for machine, part in having("coordinator"):
    machine.hold(part)
if not CONTROL:
    threading.Thread(target=keep_slow, daemon=True).start()
time.sleep(30)
names = [p["name"] for p in processes() if p["node"] in ("node-0", "node-1")]
machines[2].power_off()

for name in names:
    done = perdure("kill", "--signal", "USR1", name, timeout=10)
    if done.returncode != 0:
        verdict(False, f"a signal to {name} gave {done.returncode}: {done.stderr}")
verdict(True, f"{len(names)} processes took a signal")
