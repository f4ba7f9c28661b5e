#!/usr/bin/python3
"""Right: a site that grows from one member of etcd to three still has one etcd, and so at most
one elected coordinator. A site of two machines has one member, as `up --nodes 2` makes it. It is
stopped, and given two more racks with a member each. The new machines are started two seconds
before the old ones. CONTROL=1 starts the old ones first."""
import re
import time
from store_fleet import CONTROL, Layout, each, flat, say, verdict

s = Layout([0, 1], etcd=1)
each(s.down, [0, 1])
s.add(2, 2, "etcd-1", "names-2", "coordinator-2")
s.add(3, 3, "etcd-2")
s.host(2)
s.host(3)
for machines in ([0, 1], [2, 3]) if CONTROL else ([2, 3], [0, 1]):
    for text in each(s.up, machines):
        say(flat(text))
    time.sleep(2)


def elected():
    def last(n):
        return re.findall(
            r"info: (elected|no longer elected|this part has stopped)",
            s.log(f"coordinator-{n}", 999),
        )[-1:]

    return [f"coordinator-{n}" for n in range(3) if last(n) == ["elected"]]


def mismatches():
    return sum(s.log(f"etcd-{n}", 10**6).count("cluster ID mismatch") for n in range(3))


time.sleep(10)
for n in range(3):  # As maintenance.md says to do after adding members.
    s.p("down", "--only", f"names-{n}", f"coordinator-{n}", m=n)
    s.up(n)
time.sleep(20)
before, first = mismatches(), elected()
time.sleep(10)
still, both = mismatches() - before, [c for c in elected() if c in first]
health = flat(s.problems())
verdict(
    len(both) < 2 and not still,
    (
        f"after 40 s, elected: {both}; {still} messages refused for another cluster ID in 10 s;"
        f" status: {health}"
    ),
)
