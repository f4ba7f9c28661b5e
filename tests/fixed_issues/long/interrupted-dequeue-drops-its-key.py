#!/usr/bin/python3
"""A Python worker gets Ctrl-C just after `dequeue` has returned a job with a key, before it has
read it. Its `with` closes the queue, and the job goes back. Right: it is the same job, so its key
says `waiting`, and later gives the next worker's result. The control leaves the queue open."""

import json

from known_case import CONTROL, WORKER, ended, need, perdure, python, reach, start, verdict

perdure("up", "--nodes", 1)
perdure("queue", "enqueue", "jobs", "north", "--key", "order-17")
start(
    "job",
    python(
        f"""
import contextlib, perdure
jobs = perdure.Queue.open("queue-0", "jobs")
def work():
    with {"contextlib.nullcontext()" if CONTROL else "jobs"}:
        message = jobs.dequeue()
        print("ready"); time.sleep(100)  # It stands for the moment before the first look at the message.
        print("saw", message.body)
try: work()
except KeyboardInterrupt: pass
print("stopped")
"""
    ),
    *WORKER,
)
reach("job")
perdure("kill", "--signal", "INT", "job")
output = ended("job")
need(output == "stopped", output)


def look():
    return json.loads(perdure("queue", "result", "jobs", "order-17", "--json").stdout)


between = look()
start(
    "next",
    python(
        'import perdure; job = perdure.Queue.open("queue-0", "jobs").take(10); job.ack("planned"); print("acked message", job.id)'
    ),
    *WORKER,
)
output = ended("next")
need("acked" in output, output)
verdict(
    between["state"] == "waiting" and look().get("result") == "planned",
    f"while the job waited its key gave {between}; the next worker {output}; the key then gave {look()}",
)
