#!/usr/bin/python3
"""All four nodes move to new addresses, while a pinned server runs on. Its site.toml gets them
first. The nodes' machines are then shut down one by one, get the file, and return. Right: it serves
again. CONTROL=1 gives it the file once they are all off."""

import os
import time
from collections.abc import Iterable

from fleet import W, ip, until, verdict
from store_fleet import CONTROL, Layout, need

NODES, HOME = range(4), 20


class WithHome(Layout):
    """Machine HOME has no node, but all the other parts."""

    def write(self) -> None:
        self.rack[HOME] = 0
        self.parts[HOME] = ["names-0", "coordinator-0", "etcd-0", "storage-0"]
        super().write()

    def on(self, machines: Iterable[int]) -> None:
        super().on(machines if HOME in self.ns else [*machines, HOME])


def append() -> bool:
    site.p("run", "--mount", "/m=storage-0", "--", "sh", "-c", "echo x >> /m/f", timeout=60)
    return bool(site.rc == 0)


os.makedirs(f"{W}/m{HOME}/storage-0/files")  # This folder makes a new server a pinned one.
site = WithHome(NODES, more={}, shards=4)
need(until(append, 30), site.p("status"))

if not CONTROL:
    with open(f"{W}/m{HOME}/site.toml") as file:
        text = file.read()
    for m in NODES:
        text = text.replace(ip(m), ip(m + 10)).replace(f'"machine-{m}"', f'"machine-{m + 10}"')
    with open(f"{W}/m{HOME}/new", "w") as file:
        file.write(text)
    os.rename(f"{W}/m{HOME}/new", f"{W}/m{HOME}/site.toml")
for m in NODES:
    site.off([m])
    time.sleep(4)
for m in NODES:
    site.rack[m + 10], site.parts[m + 10] = site.rack[m], site.parts.pop(m)
    os.rename(f"{W}/m{m}", f"{W}/m{m + 10}")
site.write()
site.on([m + 10 for m in NODES])
need(until(site.ok, 40), site.p("status"))

is_served = append()
verdict(is_served, f"every shard is ok, and a write to storage-0 gave status {site.rc}")
