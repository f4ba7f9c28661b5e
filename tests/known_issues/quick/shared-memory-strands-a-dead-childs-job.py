#!/usr/bin/python3
"""A child takes a job and dies. Its parent has an unrelated temporary file, and lives on. Right:
another worker gets the job. CONTROL=1 makes no such file."""

from known_case import CONTROL, WORKER, logs, perdure, python, reach, start, until, verdict

PARENT = f"""
import perdure, tempfile
if not {CONTROL}: scratch = tempfile.TemporaryFile()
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
