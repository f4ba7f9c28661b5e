#!/usr/bin/python3
"""A Python worker calls `work(jobs.dequeue())`. A signal's handler raises as `work` starts,
before its first line. Right: the message, which no line of the program has seen, is still in the
queue. CONTROL=1 uses `take`."""

import json
from known_case import CONTROL, WORKER, attempt, need, perdure, python, said, until, verdict

perdure("up")
perdure("queue", "enqueue", "jobs", "a-17")
text = said(
    attempt(
        "run",
        *WORKER,
        "--",
        *python(
            f"""
import perdure, signal
def work(job):
    print("worked")
signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
# This only times the signal.
sys.setprofile(lambda frame, event, _: event == "call" and frame.f_code is work.__code__ and signal.raise_signal(signal.SIGTERM))
jobs = perdure.Queue.open("queue-0", "jobs")
work(jobs.{'take' if CONTROL else 'dequeue'}())
"""
        ),
    )
)
need("stopped" in text and "worked" not in text, text)


def lengths():
    return json.loads(perdure("queue", "length", "jobs", "--json").stdout)


verdict(
    until(lambda: 1 in lengths().values(), 5),
    f"the job was never worked on, and the queue has {lengths()}",
)
