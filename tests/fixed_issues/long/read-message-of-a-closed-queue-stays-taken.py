#!/usr/bin/python3
"""A Python program dequeues a keyed job in a `with` block, and reads it after the block has closed
the queue. It then runs on. Right: the job shows as `dequeued`, since its process has closed the
queue, and a wait for it ends. The control reads the message inside the block."""

from known_case import CONTROL, MOUNT, WORKER, attempt, perdure, python, reach, said, start, verdict

perdure("up")
perdure("queue", "enqueue", "jobs", "north", "--key", "order-17")
start(
    "worker",
    python(
        f"""
import perdure
with perdure.Queue.open('queue-0', 'jobs') as jobs:
    message = jobs.dequeue()
    if {CONTROL}: message.body
print(message.body); hold()
"""
    ),
    *WORKER,
    *MOUNT,
)
reach("worker")
answer = said(attempt("queue", "result", "jobs", "order-17", "--wait", "10s", "--json"))
verdict(
    '"dequeued"' in answer,
    f"10 s after the close: {answer}; the queue has {said(attempt('queue', 'length', 'jobs', '--json'))}",
)
