#!/usr/bin/python3
"""A node is down while a program writes 8 MB to a storage server, and comes back behind a link of 2
Mbit/s, which carries that in 35 s. The site is then idle. Right: it catches up within two minutes.
With CONTROL=1 the link carries 40 Mbit/s. Needs root."""

import json
import os
import time

from promises_world import (
    CONTROL,
    LOGS,
    found,
    machines,
    perdure,
    primary,
    python,
    say,
    servers,
    sh,
    until,
    verdict,
    whole,
)

RATE = "40mbit" if CONTROL else os.environ.get("RATE", "2mbit")
found(4, ["storage-0"])
late = next(m for m in reversed(machines) if m != primary("storage-0"))
late.hold(late.node)
time.sleep(2)
python(
    "writer",
    "import os, time\nfd = os.open('/m/file', os.O_WRONLY | os.O_CREAT)\nfor _ in range(100): os.write(fd, os.urandom(80_000)); os.fsync(fd)",
    "--mount",
    "/m=storage-0",
)
perdure("wait", "writer", check=True, timeout=60), perdure("rm", "--purge", "writer")
time.sleep(5)

sh(
    "tc",
    "qdisc",
    "add",
    "dev",
    late.name,
    "root",
    "tbf",
    "rate",
    RATE,
    "burst",
    "32k",
    "latency",
    "30ms",
)


def carried():
    return (
        json.loads(sh("ip", "-s", "-j", "link", "show", late.name))[0]["stats64"]["tx"]["bytes"]
        / 1e6
    )


before, began_at = carried(), time.time()
late.release()


def caught_up():
    copies = {
        c["node"]: c
        for c in (servers().get("storage-0", {}).get("replicated") or {}).get("copies", [])
    }
    return late.node in copies and copies[late.node]["records"] >= 100 and whole()


done = until(caught_up, 120, 2)
given_up = open(f"{LOGS}/{late.node}").read().count("has fallen silent")
say(perdure("status").stdout.split("are owned.")[-1])
verdict(
    done,
    f"{'caught up' if done else 'still behind'} after {time.time() - began_at:.0f} s. The link has carried {carried() - before:.0f} MB, and the node gave a live peer up {given_up} times",
)
