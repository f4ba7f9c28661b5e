#!/usr/bin/python3
"""A child takes a job and dies. Its parent shares unused memory with it, and lives on. Right:
another worker gets the job. CONTROL=1 shares none."""

from known_case import CONTROL, WORKER, logs, perdure, python, reach, start, until, verdict

PARENT = f"""
import mmap, perdure
if not {CONTROL}: scratch = mmap.mmap(-1, 4096)
if os.fork() == 0:
    jobs = perdure.Queue.open("queue-0", "jobs")
    job = jobs.take()
    os._exit(1)
os.wait()
hold()
"""
OTHER = """
import perdure
jobs = perdure.Queue.open("queue-0", "jobs")
print("ready")
jobs.take().ack()
print("got")
"""
perdure("up")
perdure("queue", "enqueue", "jobs", "one")
start("parent", python(PARENT), *WORKER)
reach("parent")
start("other", python(OTHER), *WORKER)
reach("other")
verdict(until(lambda: "got" in logs("other"), 15), "the other worker said: " + logs("other"))
