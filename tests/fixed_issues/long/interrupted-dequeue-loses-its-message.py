#!/usr/bin/python3
"""A Python worker gets Ctrl-C just after `dequeue` has returned, before it has read the message.
Its `with` closes the queue, and it notes the stop in a journal. Right: the message that it never
saw is waiting again, or is set aside. The control leaves the queue open."""

import json
import time

from known_case import CONTROL, WORKER, ended, need, perdure, python, reach, start, verdict

perdure("up", "--nodes", 1)
perdure("queue", "enqueue", "jobs", "order-17")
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
except KeyboardInterrupt: perdure.journal("log").append("interrupted")
print("stopped")
"""
    ),
    *WORKER,
)
reach("job")
perdure("kill", "--signal", "INT", "job")
output = ended("job")
need(output == "stopped", output)
time.sleep(1)
counts = json.loads(perdure("queue", "length", "jobs", "--json").stdout)
verdict(sum(counts.values()) == 1, f"the program never saw its message, and the queue has {counts}")
