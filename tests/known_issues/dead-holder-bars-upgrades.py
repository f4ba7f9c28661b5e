#!/usr/bin/env python3
"""A child takes a job on the queue that it has inherited, and dies. Its parent runs the documented
loop, and is idle.

Right: the parent can be upgraded. NO_CHILD=1 leaves the child out.
"""
import os

from case import LIBRARY, PYTHON, perdure, ready, start, verdict

PROGRAM = """
import os, perdure, sys
jobs = perdure.Queue.open("queue-0", "jobs")
if sys.argv[1] == "child":
    if not os.fork():
        jobs.take()
        os._exit(1)
    os.wait()
print("ready", flush=True)
while True:
    perdure.upgrade_point()
    jobs.take().ack()
"""
perdure("up")
perdure("queue", "enqueue", "jobs", "--lines", "a\nb")
mode = "none" if os.environ.get("NO_CHILD") else "child"
start("worker", [PYTHON, "-c", PROGRAM, mode], *LIBRARY, "--grant", "queue-0")
ready("worker")
done = perdure("upgrade", "worker", "--timeout", 4, "--", PYTHON, "-c", PROGRAM, "2", check=False)
verdict(done.returncode == 0, done.stdout + done.stderr)
