#!/usr/bin/python3
"""Right: `drain` refuses if stopping the drained machines would cost etcd its quorum. If it gives
0, etcd works without them. Two machines in different racks share no shard, and have two of the
three members of etcd. One command drains both. CONTROL=1 drains them with one command each."""
import time
from store_fleet import CONTROL, Layout, each, flat, need, say, until, verdict

s = Layout(
    [m % 4 for m in range(12)],
    shards=2,
    more={
        m: [f"{k}-{n}" for k in ("names", "coordinator", "etcd")] for n, m in enumerate((0, 9, 10))
    },
)
need(not any({"node-9", "node-10"} <= set(r["members"]) for r in s.rows()), s.rows())
need(until(lambda: "is healthy" in s.p("status"), 30), s.p("status"))
for words in [["machine-9"], ["machine-10"]] if CONTROL else [["machine-9", "machine-10"]]:
    said = flat(s.p("drain", *words))
    say(said)
    if s.rc:
        need("etcd" in said, said)
        verdict(True, "the drain was refused: " + said)
each(s.down, [9, 10])
time.sleep(3)
works = until(lambda: "etcd has no quorum" not in s.p("status"), 15)
verdict(
    works,
    (
        "etcd works without the drained machines"
        if works
        else "drain gave 0, and etcd has no quorum without the drained machines"
    ),
)
