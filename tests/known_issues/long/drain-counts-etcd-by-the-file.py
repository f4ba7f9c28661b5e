#!/usr/bin/python3
"""Right: `drain` refuses if stopping the drained machine would cost etcd its quorum. If it gives
0, etcd works without that machine. A site of five racks has five members. Two racks are replaced
by new ones: their nodes are retired, and their machines are stopped and taken out of site.toml,
which leaves three members in it. Then a rack is drained and stopped. CONTROL=1 has only those
three members from the start."""
import time
from store_fleet import CONTROL, Layout, flat, need, say, until, verdict

s = Layout(
    range(5), etcd=3 if CONTROL else 5, shards=4, head="repair_after_s = 2\nbalance_after_s = 2"
)
for old, new in ((3, 5), (4, 6)):
    s.add(new, new)
    s.on([new])
    time.sleep(3)
    say(flat(s.must("node", "retire", f"node-{old}")))
    s.down(old)
    s.off([old])
    s.take_out(old)
    need(until(s.ok, 40), s.p("shard", "list"))
time.sleep(25)  # Over ten times repair_after_s.
health = flat(s.problems())
say(health)
said = flat(s.p("drain", "rack-2"))
say(said)
if s.rc:
    need("etcd" in said, said)
    verdict(True, "the drain was refused: " + said)
s.down(2)
time.sleep(3)
works = until(lambda: "etcd has no quorum" not in s.p("status"), 30)
verdict(
    works,
    (
        "etcd works without the drained rack"
        if works
        else f"etcd has no quorum, after status said '{health}' and drain gave 0"
    ),
)
