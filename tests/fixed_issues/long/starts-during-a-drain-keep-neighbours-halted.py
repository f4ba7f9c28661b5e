#!/usr/bin/python3
"""Short jobs are started while a rack is drained to nodes that run a fifth of the time. The other nodes run a fifth of the time. A neighbour of the jobs must pause only briefly. CONTROL=1 starts none."""

import os
import re
import threading
import time

from fleet import Site, build, say, verdict

ticker = build(
    "ticker",
    r"""
#include <unistd.h>
#include <bits/stdc++.h>
int main() { for (timespec t;; usleep(100000)) clock_gettime(CLOCK_REALTIME, &t), printf("%.2f\n", t.tv_sec + t.tv_nsec * 1e-9), fflush(stdout); }""",
)
s = Site(4, shards=1)
s.p("run", "-d", "--name", "ticker", "--", ticker)
time.sleep(2)
over = []
starts = []
until_ = time.time() + 25
rack = s.ps("ticker")[0]["node"][-1]


def start(k):
    while not over and time.time() < until_:
        starts.append(1)
        s.p(
            "run",
            "-d",
            "--name",
            f"j{k}x{len(starts)}",
            "--count",
            os.environ.get("COUNT", 20),
            "--",
            "/bin/true",
        )
        time.sleep(0.02)


def slow(m):
    pid = s.pid(f"node-{m}")
    while not over:
        os.kill(pid, 19)
        time.sleep(0.04)
        os.kill(pid, 18)
        time.sleep(0.01)


ts = [
    threading.Thread(target=start, args=(k,)) for k in range(4) if os.environ.get("CONTROL") != "1"
]
ts += [threading.Thread(target=slow, args=(m,)) for m in range(4) if str(m) != rack]
for t in ts:
    t.start()
time.sleep(1)
t0 = time.time()
o = s.p("drain", "rack-" + rack, "--yes", timeout=45)
took = time.time() - t0
over.append(1)
say(o)
for t in ts:
    t.join()
time.sleep(2)
ticks = [float(x) for x in s.p("logs", "ticker").split() if re.fullmatch(r"[\d.]+", x)] + [
    time.time()
]
gap = max(b - a for a, b in zip(ticks, ticks[1:]))
verdict(
    gap < 4,
    f"the drain took {took:.0f} s amid {len(starts)} commands, and the neighbour stood still for {gap:.1f} s",
)
