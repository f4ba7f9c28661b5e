#!/usr/bin/python3
"""A program sends four messages of 900 KB to each of twelve queue servers at once. Its machine's
link carries 9 Mbit/s, so that takes about 40 s. Right: all are enqueued within 120 s. With
CONTROL=1 the link is as slow, and the program sends the same messages one after another. Needs
root."""

import json
import os
import time

from promises_world import (
    CONTROL,
    ask,
    found,
    machines,
    perdure,
    python,
    say,
    servers,
    sh,
    state,
    unable,
    until,
    verdict,
)

COUNT, RATE = int(os.environ.get("COUNT", 12)), os.environ.get("RATE", "9mbit")
# Without that setting, the slow link may make the node shed its shards.
found(4, [f"queue-{n}" for n in range(COUNT * 2)], "balance_after_s = 3600")
PROGRAM = """
import sys, time, perdure
go = perdure.Queue.open("queue-0", "go"); print("ready")
queues = [perdure.Queue.open(name, "maps") for name in go.dequeue().body.decode().split()]; began = time.time()
if sys.argv[1] == "in-turn": [queue.enqueue(b"x" * 900_000) for queue in queues for _ in range(4)]
else: [call.wait() for call in [queue.start_enqueue(b"x" * 900_000) for queue in queues for _ in range(4)]]
print(f"done in {time.time() - began:.0f} s")
"""
python("sender", PROGRAM, "--grant", "*", arguments=["in-turn" if CONTROL else "at-once"])
if not until(lambda: "ready" in perdure("logs", "sender").stdout, 60):
    unable("the program is not ready: " + perdure("logs", "sender").stderr)
home = machines[int(state("sender")["node"][5:])]
remote = [name for name, p in servers().items() if p["replicated"]["node"] != home.node][:COUNT]
time.sleep(4)
sh(
    *home.enter(),
    "tc",
    "qdisc",
    "add",
    "dev",
    "eth0",
    "root",
    "tbf",
    "rate",
    RATE,
    "burst",
    "64k",
    "latency",
    "30ms",
)


def sent():
    return (
        json.loads(sh("ip", "-s", "-j", "link", "show", home.name))[0]["stats64"]["rx"]["bytes"]
        / 1e6
    )


before = sent()
perdure("queue", "enqueue", "go", " ".join(remote), "--server", "queue-0", check=True)
done = until(lambda: "done" in perdure("logs", "sender").stdout, 120, 2)
if state("sender")["node"] != home.node:
    unable("the program has moved")
say(perdure("ps", "--stuck").stdout)
arrived = sum(ask("queue", "length", "maps", "--server", name).get("waiting", 0) for name in remote)
verdict(
    done,
    f"{perdure('logs', 'sender').stdout.splitlines()[-1] if done else 'not done after 120 s'}: {arrived} of {4 * len(remote)} messages have arrived. The link has carried {sent() - before:.0f} MB, for {3.6 * len(remote):.0f} MB of messages",
)
