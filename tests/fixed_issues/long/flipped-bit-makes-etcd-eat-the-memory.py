#!/usr/bin/python3
"""One bit is flipped in the database of a stopped member of etcd, in the length of its root page.
The member is started again. Right: it sets its data aside and joins again, before it has taken 2
GiB of memory. The script ends it at that size. CONTROL=1 flips a bit in the page's type instead."""

import json
import os
import signal
import struct
import time

from operator_case import CONTROL, case, main, need, perdure, until, verdict


def problems():
    return [one["problem"] for one in json.loads(perdure("status", "--json").stdout)["problems"]]


def resident_mib(folder):
    try:
        pid = json.load(open(folder + "/part.json"))["pid"]
        return int(open(f"/proc/{pid}/statm").read().split()[1]) // 256, pid
    except (OSError, ValueError):
        return 0, None


def body():
    perdure("up", "--nodes", 4, timeout=120)
    need(until(lambda: not problems(), 60), "the site is not healthy")
    perdure("down", "--only", "etcd-0")
    folder = case.SITE + "/etcd-0"
    with open(folder + "/data/member/snap/db", "r+b") as file:
        data = file.read()
        _, root = max(
            struct.unpack_from("<Q", data, page + 64) + struct.unpack_from("<Q", data, page + 32)
            for page in (0, 4096)
        )  # By the later of bbolt's two headers.
        place = root * 4096 + (8 if CONTROL else 15)
        file.seek(place)
        file.write(bytes([data[place] ^ (0x02 if CONTROL else 0x40)]))
    perdure("up", "--no-wait")
    began = time.monotonic()
    while time.monotonic() < began + 120:
        size, pid = resident_mib(folder)
        if size > 2048:
            os.kill(pid, signal.SIGKILL)
            verdict(
                False,
                f"after {time.monotonic() - began:.0f} s etcd-0 has {size} MiB for a database of {len(data) // 1024} KiB, and is still growing; its data is not set aside",
            )
        if os.path.exists(folder + "/data.old") and not problems():
            verdict(True, "it set its data aside, and joined again")
        time.sleep(0.1)
    verdict(False, f"after 120 s the problems are {problems()}")


main(body)
