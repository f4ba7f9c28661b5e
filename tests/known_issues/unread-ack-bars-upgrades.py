#!/usr/bin/env python3
"""A thread takes jobs, and starts each one's ack without reading the result. All are done, and the
main thread passes its upgrade point again and again.

Right: the program can be upgraded. CONTROL=1 reads each result.
"""
import os

from case import LIBRARY, PYTHON, perdure, ready, start, verdict

PROGRAM = """
import perdure, sys, threading, time
from perdure._servers import Op
def work():
    jobs = perdure.Queue.open("queue-0", "jobs")
    while True:
        job = jobs.take()
        if sys.argv[1] == "read":
            job.ack()
        else:
            pending = jobs.handle.start(Op.ACK, [job.id], decode=bool)
threading.Thread(target=work, daemon=True).start()
time.sleep(1)
print("ready", flush=True)
while True:
    perdure.upgrade_point()
    time.sleep(0.1)
"""
perdure("up")
perdure("queue", "enqueue", "jobs", "--lines", "a\nb")
command = [PYTHON, "-c", PROGRAM, "read" if os.environ.get("CONTROL") else "unread"]
start("worker", command, *LIBRARY, "--grant", "queue-0")
ready("worker")
done = perdure("upgrade", "worker", "--timeout", 4, "--", *command, "2", check=False)
verdict(done.returncode == 0, done.stdout + done.stderr)
