#!/usr/bin/python3
"""A taker that has acknowledged a job after its point leaves a later job's ack to another thread.
Right: no upgrade returns that job. CONTROL=1 gives the first job no point."""

import json

from known_case import CONTROL, WORKER, attempt, perdure, python, reach, start, verdict

OLD = f"""
import perdure, threading
jobs = perdure.Queue.open("queue-0", "jobs")
job = jobs.take()
perdure.journal("paid").append(job.body)
{CONTROL} or perdure.upgrade_point()
job.ack()
job = jobs.take()
perdure.journal("paid").append(job.body)
threading.Thread(target=lambda: (threading.Event().wait(), job.ack())).start()
print("ready")
while True:
    perdure.upgrade_point()
    time.sleep(0.02)
"""
perdure("up")
for body in "first", "second":
    perdure("queue", "enqueue", "jobs", body)
start("p", python(OLD), *WORKER)
reach("p")
if attempt("upgrade", "p", "--timeout", 3, "--", "/bin/true").returncode == 0:
    perdure("wait", "p")
length = json.loads(perdure("queue", "length", "--json", "jobs").stdout)
verdict(length["waiting"] == 0, f"the queue has {length}")
