#!/usr/bin/python3
"""One process maps a file of a pinned server, which is down. A drain of another rack must still end, and not stop its neighbours.
CONTROL=1 leaves the server up. The process uses only pages that it has read before."""

import os
import re
import time

from fleet import W, Site, build, say, verdict

mapper = build(
    "mapper",
    r"""
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <bits/stdc++.h>
int main(int, char** a) {
  size_t size = atol(a[1]) << 20; volatile char* p = (char*)mmap(0, size, PROT_READ, MAP_PRIVATE, open("/m/model", O_RDONLY), 0);
  for (size_t at = 0;; at = (at + (1 << 20)) % size) printf("%d\n", p[at]), fflush(stdout), usleep(100000);
}""",
)
ticker = build(
    "ticker",
    r"""
#include <unistd.h>
#include <bits/stdc++.h>
int main() { for (timespec t;; usleep(100000)) clock_gettime(CLOCK_REALTIME, &t), printf("%.2f\n", t.tv_sec + t.tv_nsec * 1e-9), fflush(stdout); }""",
)
s = Site(4, shards=1, head='pinned = ["storage-0"]')
with open(W + "/m0/storage-0/files/model", "wb") as f:
    for _ in range(150):
        f.write(os.urandom(1 << 20))
s.p("run", "-d", "--name", "ticker", "--", ticker)
s.p("run", "-d", "--name", "mapper", "--mount", "/m=storage-0", "--", mapper, 20)
time.sleep(4)
if os.environ.get("CONTROL") != "1":
    os.kill(s.pid("storage-0"), 9)
time.sleep(2)
say(s.p("ps"))
t = time.time()
o = s.p("drain", "rack-" + s.ps("ticker")[0]["node"][-1], "--yes", timeout=45)
rc, took = s.rc, time.time() - t
say(o, s.p("ps"))
time.sleep(1)
ticks = [float(x) for x in s.p("logs", "ticker").split() if re.fullmatch(r"[\d.]+", x)] + [
    time.time()
]
gap = max(b - a for a, b in zip(ticks, ticks[1:]))
verdict(
    rc == 0 and gap < 10,
    f"the drain gave {rc} after {took:.0f} s, and the neighbour stood still for {gap:.1f} s",
)
