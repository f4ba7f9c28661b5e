#!/usr/bin/python3
"""A pinned server confirms a program's writes, though neither the name service nor a spare machine
can reach it, and then falls idle. An operator rebinds it on that spare. Right: the rebind is refused
until the server has been fenced. CONTROL=1 lets the spare reach it."""

import os
import time

from fleet import W, until, verdict
from store_fleet import CONTROL, Layout, flat, need

HOME, SPARE = 20, 21
WRITER = "while echo x >> /m/f; do sleep 0.05; done"


class Apart(Layout):
    """The server and the name service each have a machine with no node."""

    def write(self) -> None:
        self.rack.update({HOME: 0, SPARE: 0})
        self.parts[HOME] = ["storage-0"]
        self.parts[SPARE] = ["names-0", "coordinator-0", "etcd-0"]
        super().write()

    def on(self, machines) -> None:
        super().on(machines if HOME in self.ns else [*machines, HOME, SPARE])


def written() -> int:
    file = f"{W}/m{HOME}/storage-0/files/f"
    return os.path.getsize(file) if os.path.exists(file) else 0


def rebind() -> str:
    return site.p("server", "rebind", "storage-0", "--site", f"{W}/m{SPARE}/moved.toml", m=SPARE)


os.makedirs(f"{W}/m{HOME}/storage-0/files")  # This folder makes a new server a pinned one.
site = Apart([0], more={}, shards=2)
site.must("run", "--detach", "--name", "writer", "--mount", "/m=storage-0",
          "--", "sh", "-c", WRITER)
need(until(written, 60), site.p("status"))
with open(f"{W}/m{SPARE}/site.toml") as old, open(f"{W}/m{SPARE}/moved.toml", "w") as new:
    text = old.read().replace('["storage-0"]', "[]")
    new.write(text.replace('"etcd-0"', '"etcd-0", "storage-0"'))

if CONTROL:
    verdict("is running at" in (said := rebind()), flat(said))
site.drop([HOME], [SPARE])
site.drop([SPARE], [HOME])
before = written()
need(until(lambda: written() > before, 60), "the writer has stopped")
site.must("kill", "writer")
time.sleep(3)
# The name service goes on listing it for a while.
while "is running at" in (said := rebind()):
    time.sleep(0.5)
if site.rc == 0:
    verdict(False, flat(said))

site.p("server", "retire", "storage-0", "--yes", m=SPARE)
last = rebind()
verdict("still runs" in said and site.rc == 0,
        flat(f"first it said '{said}', and once it was fenced '{last}'"))
