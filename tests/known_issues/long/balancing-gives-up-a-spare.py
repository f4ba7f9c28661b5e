#!/usr/bin/python3
"""Right: a site of six racks, all of them up, goes on unaided when two are lost at once. A rack
has come back from an outage of over repair_after_s, and every shard was then ok. The site gives
it its replicas back. Two racks are lost just after one of those moves. CONTROL=1 loses them
before the moves begin."""
import time
from store_fleet import CONTROL, Layout, need, say, until, verdict

s = Layout(
    range(6),
    shards=12,
    etcd=5,
    head=f"repair_after_s = 3\nbalance_after_s = {600 if CONTROL else 8}",
)
s.run("w", 12, handles=0, ms=300)
first = [sorted(r["members"]) for r in s.rows()]
s.off([5])
s.host(5)
need(until(lambda: all("node-5" not in r["members"] for r in s.rows()), 40), s.rows())
s.on([5])
need(until(s.ok, 30), s.rows())
moved = []


def look():
    moved[:] = [
        r for r in s.rows() if (CONTROL or "node-5" in r["members"]) and r["state"] != "changing"
    ]
    return moved


need(until(look, 60, 0.05), "no replica was given back")
time.sleep(0.2)
say(moved[0])
lost = [int(node[5:]) for node in moved[0]["members"] if node != "node-5"][:2]
s.off(lost)
for m in lost:
    s.host(m)
time.sleep(5)


def waiting():
    return [r for r in s.rows() if not r["owner"]]


verdict(
    until(lambda: s.rows() and not waiting(), 45),
    f"shards with no owner: {[(r['shard'], r['spares'], r['state']) for r in waiting()]}",
)
