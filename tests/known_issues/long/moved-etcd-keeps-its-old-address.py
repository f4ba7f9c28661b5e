#!/usr/bin/python3
"""Right: machines that come back with their disks at new addresses, which every site.toml gives,
are found again. So etcd still survives the loss of one rack, or else `drain` refuses to take one
out. Two machines with a member each are moved in turn. The third is then drained and stopped.
CONTROL=1 brings them back at their old addresses."""
import os
import time
from store_fleet import CONTROL, Layout, W, flat, need, say, until, verdict

s = Layout(
    range(4),
    more={0: ["etcd-0"], 1: ["etcd-1"], 2: ["etcd-2"], 3: ["names-0", "coordinator-0"]},
    shards=4,
)


def healthy():
    return until(lambda: "is healthy" in s.p("status") and s.ok(), 40)


for m in (1, 2):
    need(healthy(), s.p("status"))
    s.down(m)
    s.off([m])
    new = m if CONTROL else m + 10
    if new != m:
        os.rename(f"{W}/m{m}", f"{W}/m{new}")
        s.parts[new], s.rack[new] = s.parts.pop(m), s.rack[m]
        s.write()
    s.host(new)
    say(flat(s.up(new)))
if not healthy():
    verdict(False, "after the moves: " + flat(s.problems()))
time.sleep(10)
said = flat(s.p("drain", "rack-0"))
say(said)
if s.rc:
    need("etcd" in said, said)
    verdict(True, "the drain was refused: " + said)
s.down(0)
time.sleep(3)
works = until(lambda: "etcd has no quorum" not in s.p("status"), 30)
verdict(
    works,
    (
        "etcd works without the drained rack"
        if works
        else (
            "status said healthy and drain gave 0, but etcd has no quorum, though two of its three"
            " members run"
        )
    ),
)
