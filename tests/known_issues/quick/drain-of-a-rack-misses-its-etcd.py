#!/usr/bin/python3
"""Right: `drain RACK` refuses if stopping that rack's machines would cost etcd its quorum. If it
gives 0, etcd works without them. Three racks each have a machine for etcd, with no node. One
member is down, and another's rack is drained and stopped. CONTROL=1 has the members beside the
nodes."""
import time
from store_fleet import CONTROL, Layout, each, flat, need, say, until, verdict


class Apart(Layout):
    def write(s):
        for m in (4, 5, 6):
            s.parts[m] = [part for part in s.parts[m] if not part.startswith("node")]
        super().write()


more = {4 + n: [f"names-{n}", f"coordinator-{n}"] for n in range(3)}
for n in range(3):
    more.setdefault(n if CONTROL else 4 + n, []).append(f"etcd-{n}")
s = Apart([0, 1, 2, 3, 0, 1, 2], more=more, shards=4)
need(until(lambda: "is healthy" in s.p("status"), 30), s.p("status"))
s.must("down", "--only", "etcd-0", m=0 if CONTROL else 4)
time.sleep(3)
said = flat(s.p("drain", "rack-2"))
say(said)
if s.rc:
    need("etcd" in said, said)
    verdict(True, "the drain was refused: " + said)
each(s.down, s.in_racks(2))
time.sleep(3)
works = until(lambda: "etcd has no quorum" not in s.p("status"), 15)
verdict(
    works,
    (
        "etcd works without the drained rack"
        if works
        else "drain gave 0, and etcd has no quorum without the drained rack"
    ),
)
