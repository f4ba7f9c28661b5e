#!/usr/bin/python3
"""A machine gets a new disk, and the link to it carries 20 Mbit/s. The site's 24 storage servers
have 5 MiB each, which that link carries in 50 s. Right: the machine is refilled within two minutes.
With CONTROL=1 the link is as slow, and the same 120 MiB are in one server. Needs root."""

import json
import os
import time

from promises_world import CONTROL, TMP, found, machines, perdure, say, servers, sh, until, verdict

COUNT, MIB, RATE = (
    int(os.environ.get("COUNT", 24)),
    int(os.environ.get("MIB", 5)),
    os.environ.get("RATE", "20mbit"),
)
SERVERS = [f"storage-{n}" for n in range(COUNT)]
found(4, SERVERS)
sh("sh", "-c", f"head -c {MIB}M /dev/urandom > {TMP}/file")
for n, server in enumerate(SERVERS):
    perdure(
        "storage",
        "put",
        "--server",
        SERVERS[0] if CONTROL else server,
        TMP + "/file",
        f"/file-{n}",
        check=True,
        timeout=100,
    )
time.sleep(10)

new = machines[3]
new.power_off(), new.wipe()
new.held = set(new.parts)
new.power_on()
sh(
    "tc",
    "qdisc",
    "add",
    "dev",
    new.name,
    "root",
    "tbf",
    "rate",
    RATE,
    "burst",
    "64k",
    "latency",
    "30ms",
)
new.release()
began_at = time.time()


def copies():
    return [
        c
        for p in servers().values()
        for c in (p["replicated"] or {}).get("copies", [])
        if c["node"] == new.node
    ]


refilled = until(lambda: [c["state"] for c in copies()].count("whole") == COUNT, 120, 2)
carried = (
    json.loads(sh("ip", "-s", "-j", "link", "show", new.name))[0]["stats64"]["tx"]["bytes"] >> 20
)
left = [c for c in copies() if c["state"] != "whole"]
say(left[:1])
verdict(
    refilled,
    f"after {time.time() - began_at:.0f} s, {COUNT - len(left)} of {COUNT} copies are whole. The link has carried {carried} MiB, for {COUNT * MIB} MiB of files",
)
