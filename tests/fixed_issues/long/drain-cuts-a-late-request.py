#!/usr/bin/python3
"""A drain waits up to 15 s for a request to an outside server. That must hold while it saves a large neighbour too.
CONTROL=1 leaves the neighbour out."""

import os
import re
import socket
import threading
import time

from fleet import Site, build, say, sh, verdict

sh("ip addr add 10.9.0.250/24 dev br0")


def serve(c):
    try:
        while c.recv(9):
            time.sleep(3)
            c.send(b"y")
    except OSError:
        pass


listener = socket.create_server(("10.9.0.250", 7000))


def accept():
    while True:
        threading.Thread(target=serve, args=(listener.accept()[0],), daemon=True).start()


threading.Thread(target=accept, daemon=True).start()
client = build(
    "client",
    r"""
#include <arpa/inet.h>
#include <poll.h>
#include <unistd.h>
#include <bits/stdc++.h>
static double now() { timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec * 1e-9; }
int main() {
  for (;; usleep(250000)) {
    int s = socket(AF_INET, SOCK_STREAM, 0); sockaddr_in a{AF_INET, htons(7000), {inet_addr("10.9.0.250")}}; char c;
    if (connect(s, (sockaddr*)&a, sizeof a) == 0 && send(s, "x", 1, MSG_NOSIGNAL) == 1) {
      double sent = now(), ran = sent; pollfd p{s, POLLIN};
      while (poll(&p, 1, 10) == 0) ran = now();
      read(s, &c, 1) == 1 ? puts("answered") : printf("cut %.2f\n", ran - sent); fflush(stdout);
    }
    close(s);
  }
}""",
)
solver = build(
    "solver",
    r"""
#include <bits/stdc++.h>
int main() { std::vector<uint64_t> m(20 << 20); std::mt19937_64 r; for (;;) for (auto& x : m) x = r(); }""",
)
s = Site(4, shards=1)
s.p("run", "-d", "--name", "client", "--", client)
if os.environ.get("CONTROL") != "1":
    s.p("run", "-d", "--name", "solver", "--", solver)
time.sleep(4)
for _ in range(3):
    rack = "rack-" + s.ps("client")[0]["node"][-1]
    t = time.time()
    o = s.p("drain", rack, "--yes", timeout=90)
    say("drain", rack, f"{time.time() - t:.1f} s")
    if s.rc:
        raise RuntimeError(o)
    s.p("undrain", rack)
    time.sleep(2)
out = s.p("logs", "client")
cuts = [float(x) for x in re.findall(r"cut (\S+)", out)]
verdict(
    not [x for x in cuts if x > 0.3],
    f"3 drains cut requests that the program had been waiting on for {cuts} s; {out.count('answered')} were answered",
)
