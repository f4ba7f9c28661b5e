#!/usr/bin/env python3
"""`dequeue(timeout=1)` is waiting when its server goes down. It must end soon after its timeout,
and not only once the server is back. CONTROL=1 leaves the server up."""
import os

from case import LIBRARY, PYTHON, kill, logs, perdure, ready, start, until, verdict

TAKER = """
import perdure
jobs = perdure.Queue.open("queue-0", "jobs")
print("ready", flush=True)
while True:
    try:
        jobs.dequeue(timeout=1)
    except perdure.CallError:
        pass
    print("ended", flush=True)
"""

perdure("up")
start("taker", [PYTHON, "-c", TAKER], "--grant", "queue-0", *LIBRARY)
ready("taker", "ended")
if "CONTROL" not in os.environ:
    kill("queue-0")
before = logs("taker").count("ended")
until(lambda: logs("taker").count("ended") > before + 2, 15)
ended = logs("taker").count("ended") - before
verdict(ended > 2, f"{ended} dequeues of 1 s ended")
