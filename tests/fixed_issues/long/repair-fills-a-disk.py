#!/usr/bin/python3
"""The storage servers of four machines have 500 MiB of files. A fifth machine, with a disk of 500
MiB, is added. One of the four is then lost. Right: no repair takes that disk past 85%. With
CONTROL=1 the servers have 5 MiB. Needs root."""

import json
import os
import threading
import time

from promises_world import (
    CONTROL,
    Machine,
    TMP,
    ask,
    found,
    machines,
    make_disk,
    perdure,
    say,
    sh,
    shards,
    unable,
    until,
    verdict,
)

SERVERS = [f"storage-{n}" for n in range(5)]
found(4, SERVERS, "balance_after_s = 2\nrepair_after_s = 5")
sh("sh", "-c", f"head -c {1 if CONTROL else 100}M /dev/urandom > {TMP}/file")
for server in SERVERS:
    perdure("storage", "put", "--server", server, TMP + "/file", "/file", check=True, timeout=100)

new = Machine(4, ["node-4"], 4)
make_disk(new.image, "500M")
entry = f'\n[[machine]]\nname = "m4"\nrack = "rack-4"\nhost = "{new.host}"\nport = 11000\ndir = "."\nparts = ["node-4"]\n'
for folder in [TMP + "/operator", *(m.folder for m in machines)]:
    with open(folder + "/site.toml") as old, open(folder + "/site.new", "w") as file:
        file.write(old.read() + entry)
    os.rename(folder + "/site.new", folder + "/site.toml")
machines.append(new)
new.power_on()
if not until(lambda: "node-4: as process" in perdure("events").stdout, 60, 1):
    unable("the new node does not start")
# It takes replicas for balance only if it has CPU time to spare, but in the repair it must.
until(lambda: any("node-4" in json.dumps(s) for s in shards()), 20, 1)
machines[3].power_off()


def used():
    return 1 - (disk := os.statvfs(new.folder)).f_bavail / disk.f_blocks


worst, full_s, end_at, told = 0, 0, time.time() + 60, set()


def watch():
    while time.time() < end_at:
        told.update(p["problem"] for p in ask("status").get("problems", []))
        time.sleep(1)


threading.Thread(target=watch, daemon=True).start()
while time.time() < end_at:
    worst = max(worst, used())
    full_s += 0.02 * (used() > 0.85)
    time.sleep(0.02)
held = sum("node-4" in json.dumps(s) for s in shards())
say(perdure("status").stdout.split("\n\n", 1)[-1], "Problems meanwhile:", told)
if worst <= 0.85 and not held:
    unable("the new node takes no replicas")
verdict(
    worst <= 0.85,
    f"the new disk was up to {worst:.0%} full, and over 85% for {full_s:.0f} s of 60. It is now {used():.0%} full, with {held} replicas",
)
