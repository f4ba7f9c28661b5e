#!/usr/bin/python3
"""Right: one flipped bit on the disk of one of three members of etcd stops no server. No call or
restart waits for etcd. The site is stopped, and a bit flips in the number of a ledger's binding,
in one member's database. CONTROL=1 flips nothing."""
import re
import time
from store_fleet import CONTROL, Layout, W, each, flat, need, until, verdict

s = Layout(range(4), shards=4, servers=(0, 0, 1))
s.must("ledger", "open", "customer", 100)
need(until(lambda: "is healthy" in s.p("status"), 30), s.p("status"))
time.sleep(3)
each(s.down, range(4))
path = f"{W}/m0/etcd-0/data/member/snap/db"
data = bytearray(open(path, "rb").read())
places = [m.start(1) for m in re.finditer(rb"\x06ledger\x1a\x10.{16} (\x01)", bytes(data), re.S)]
need(places, "the binding was not found")
for at in places:
    data[at] ^= 0 if CONTROL else 2  # All but one are in pages that are no longer used.
open(path, "wb").write(data)
s.up(0)
time.sleep(1)
each(s.up, range(1, 4))
time.sleep(40)  # The names replicas read the bindings every 30 s.
said = s.p("ledger", "balance", "customer", timeout=40)
answers = s.rc == 0
verdict(
    answers,
    (
        "the ledger answers"
        if answers
        else f"the ledger gives: {flat(said)}; status: {flat(s.problems())}"
    ),
)
