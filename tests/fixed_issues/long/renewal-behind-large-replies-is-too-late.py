#!/usr/bin/python3
"""A program renews a lease of 3 s after 0.5 s, while a neighbour on its node fetches large messages
from the same server. The link from the server's machine is slow, and the link to it is not. Right:
the renewal succeeds, since it reached the server within the term. With CONTROL=1 the link is as
slow, and the neighbour fetches nothing. Needs root."""

import time

from promises_world import (
    CONTROL,
    found,
    perdure,
    primary,
    python,
    sh,
    state,
    unable,
    until,
    verdict,
)

# Without that setting, the slow link may make the node shed its shards.
found(4, ["queue-0"], "balance_after_s = 3600")
server = primary("queue-0")
PROGRAM = """
import sys, time, perdure
queues = [perdure.Queue.open("queue-0", f"maps-{n}") for n in range(24)]
for queue in queues: queue.enqueue(b"x" * 900_000)
own, go = perdure.Queue.open("queue-0", "own"), perdure.Queue.open("queue-0", "go")
print("ready"); go.dequeue()
lease = perdure.Lease.acquire(own.handle, "depot", 3); began = time.time()
calls = [queue.handle.start(perdure._library.Op.PEEK, [first + n], decode=bool) for first in [int(sys.argv[2])] for n, queue in enumerate(queues) if sys.argv[1] == "fetch"]
time.sleep(0.5); sent = time.time() - began
try: lease.renew(); outcome = "succeeded"
except perdure.CallError as error: outcome = f"failed: {error}"
print(f"a renewal sent {sent:.1f} s into a term of 3 s {outcome}, after {time.time() - began:.1f} s")
for call in calls: call.wait()
"""
for n in range(30):
    python(name := f"holder-{n}", "pass")
    if state(name)["node"] != server.node:
        break
perdure("wait", name), perdure("rm", name)
python(name, PROGRAM, "--grant", "queue-0", arguments=["rest" if CONTROL else "fetch", "1"])
if (
    not until(lambda: "ready" in perdure("logs", name).stdout, 60)
    or state(name)["node"] == server.node
):
    unable("the program is not ready: " + perdure("logs", name).stderr)
time.sleep(4)
sh(
    *server.enter(),
    "tc",
    "qdisc",
    "add",
    "dev",
    "eth0",
    "root",
    "tbf",
    "rate",
    "20mbit",
    "burst",
    "64k",
    "latency",
    "20ms",
)
perdure("queue", "enqueue", "go", "now", check=True)
if not until(lambda: "renewal" in perdure("logs", name).stdout, 60) or primary("queue-0") != server:
    unable("no outcome, or the server has moved: " + perdure("logs", name).stderr)
outcome = perdure("logs", name).stdout.splitlines()[-1]
verdict("succeeded" in outcome, outcome)
