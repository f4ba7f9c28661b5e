#!/usr/bin/python3
"""A pinned server confirms a program's writes, though neither the name service nor a spare machine
can reach it. An operator, who has taken it for dead, copies its folder. It writes on and dies, and
the operator rebinds it to the copy. Right: the rebind is refused, or has all confirmed writes.
CONTROL=1 makes the copy after its death."""

import os
import signal
import time

from fleet import W, sh, until, verdict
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

site.drop([HOME], [SPARE])
site.drop([SPARE], [HOME])
COPY = f"cp -a {W}/m{HOME}/storage-0 {W}/m{SPARE}/"
server = site.pid("storage-0")
if not CONTROL:
    os.kill(server, signal.SIGSTOP)
    sh(COPY)
    os.kill(server, signal.SIGCONT)
before = written()
need(until(lambda: written() > before + 10, 60), "the writer has stopped")
site.must("kill", "writer")
site.off([HOME], reboot=False)
if CONTROL:
    sh(COPY)
# The name service goes on listing it for a while.
while "is running at" in (said := rebind()) or "still runs" in said:
    time.sleep(0.5)
kept = os.path.getsize(f"{W}/m{SPARE}/storage-0/files/f")
verdict(site.rc != 0 or kept == written(),
        flat(f"the copy has {kept} of {written()} bytes, and the rebind said '{said}'"))
