#!/usr/bin/python3
"""A Python script with a daemon thread, as for a heartbeat, gets Ctrl-C just after `dequeue` has
returned, before it has read the message. It ends with the usual traceback. Right: the message that
it never saw is waiting again. The control has no daemon thread."""

import json
import time

from known_case import CONTROL, WORKER, ended, need, perdure, python, reach, start, verdict

perdure("up", "--nodes", 1)
perdure("queue", "enqueue", "jobs", "order-17")
start(
    "job",
    python(
        f"""
import perdure, threading
def heartbeat():
    while True: time.sleep(1)
if {not CONTROL}: threading.Thread(target=heartbeat, daemon=True).start()
jobs = perdure.Queue.open("queue-0", "jobs")
message = jobs.dequeue()
print("ready"); time.sleep(100)  # It stands for the moment before the first look at the message.
print("saw", message.body)
"""
    ),
    *WORKER,
)
reach("job")
perdure("kill", "--signal", "INT", "job")
output = ended("job")
need("KeyboardInterrupt" in output, output)
time.sleep(1)
counts = json.loads(perdure("queue", "length", "jobs", "--json").stdout)
verdict(sum(counts.values()) == 1, f"the program never saw its message, and the queue has {counts}")
