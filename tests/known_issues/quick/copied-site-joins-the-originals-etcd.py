#!/usr/bin/python3
"""A copy of a site gets new ports, but for those of etcd-0. Its etcd-1 and etcd-2 are started,
and the original runs too. Right: they are refused, or keep away from the original's etcd-1 and
etcd-2, which the copy's site.toml does not name. CONTROL=1 gives etcd-0 new ports too."""

import os
import re
import time
from known_case import (
    CONTROL,
    ONLY_LEDGER,
    attempt,
    need,
    part,
    perdure,
    read,
    said,
    sh,
    use,
    verdict,
    write,
)

original = use("original")
perdure("up", "--nodes", 4, *ONLY_LEDGER, "--ledger", 0, timeout=90)
ports = {name: int(part(name)["address"].split(":")[1]) for name in ("etcd-0", "etcd-1", "etcd-2")}
perdure("drain", "node-3")
perdure("undrain", "node-3")
perdure("down")
copy = use("copy")
sh("cp", "-a", original, copy)
first = int(re.search(r"port = (\d+)", read(copy + "/site.toml"))[1])
text = re.sub(
    r"port = (\d+)", lambda port: f"port = {int(port[1]) + 500}", read(copy + "/site.toml")
).replace(', "etcd-0"', "")
write(
    copy + "/site.toml",
    text
    + f"""
[[machine]]
name = "machine-4"
rack = "rack-0"
host = "127.0.0.1"
port = {first + (1000 if CONTROL else 0)}
dir = "."
parts = ["etcd-0"]
""",
)
need(
    CONTROL or part("etcd-0")["address"].endswith(f":{ports['etcd-0']}"),
    "etcd-0 did not keep its address",
)
up = attempt("up", "--only", "etcd-1", "--only", "etcd-2", "--timeout", 10)
print("the copy:", said(up))
use("original")
print("the original:", said(attempt("up", "--timeout", 20)))
theirs = {ports[name] + door for name in ("etcd-1", "etcd-2") for door in (0, 1)}


def links():
    """The connections from the copy's members to the original's."""
    found = set()
    for own, port, pid in re.findall(
        r':(\d+)\s+\S+:(\d+)\s+users:\(\("etcd",pid=(\d+)',
        sh("ss", "-Htnp", "state", "established"),
    ):
        if (
            int(port) in theirs
            and os.path.exists(f"/proc/{pid}")
            and copy + "/" in read(f"/proc/{pid}/cmdline") + os.readlink(f"/proc/{pid}/cwd") + "/"
        ):
            found.add((own, port))
    return found


for _ in range(25):
    before = links()
    time.sleep(1)
    if lasting := before & links():
        verdict(
            False,
            (
                f"the copy's members hold {len(lasting)} lasting connections to members of the"
                " original that its site.toml does not name"
            ),
        )
verdict(True, "the copy's members keep away from the original's")
