#!/usr/bin/env python3
"""A consumer that waits in `dequeue` is paused while its node's packets to the queue are lost. A
message is then enqueued, and the consumer is killed without having run again. The message must
still be in the queue. CONTROL=1 loses no packet. Needs root and nft."""
import os
import subprocess
import sys
import time

if "IN_NS" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", *sys.argv], {**os.environ, "IN_NS": "1"})

from case import LIBRARY, PYTHON, parts, perdure, start, state, until, verdict  # noqa: E402

CONSUMER = "import perdure; print(perdure.Queue.open('queue-0', 'jobs').dequeue().body)"


def run(*words):
    return subprocess.run(words, check=True, capture_output=True, text=True).stdout


def length():
    return perdure("queue", "length", "jobs").stdout.strip()


run("ip", "link", "set", "lo", "up")
run("nft", "add table ip cut; add chain ip cut in { type filter hook input priority 0; }")
perdure("up")
start("consumer", [PYTHON, "-c", CONSUMER], *LIBRARY, "--grant", "queue-0")
assert until(lambda: "queue-0" in (state("consumer").get("waiting_for") or ""))
time.sleep(2)
port, node = parts()["queue-0"]["address"].rsplit(":", 1)[1], parts()["node-0"]["pid"]
for line in run("ss", "-Htnp", f"dport = :{port}").splitlines():
    if f"pid={node}," in line and "CONTROL" not in os.environ:
        run("nft", f"add rule ip cut in tcp sport {line.split()[3].rsplit(':', 1)[1]} drop")
perdure("pause", "consumer")
time.sleep(0.5)
perdure("queue", "enqueue", "jobs", "tour")
run("nft", "flush chain ip cut in")
time.sleep(3)
perdure("kill", "consumer")
verdict(until(lambda: length().startswith("1 waiting"), 15), f"the queue has {length()}")
