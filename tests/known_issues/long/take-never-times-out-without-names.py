#!/usr/bin/python3
"""Right: `take` and `dequeue` end within 3 s of their timeouts. A slow server may add 30 s, and
an absent name service 10 s. Two programs poll an empty queue with a timeout of 2 s. All names
replicas are down for 75 s, and the queue server's process is killed once at the start of that. No
call may last over 50 s. With CONTROL=1 the names are away, but the server is not killed."""
import os
import signal
import time
from promises_world import (
    CONTROL,
    found,
    having,
    machines,
    perdure,
    pid_of,
    python,
    unable,
    until,
    verdict,
)

found(4)
CALLS = ("take", "dequeue")
for call in CALLS:
    python(
        call,
        """
import sys, time, perdure
queue = perdure.Queue.open("queue-0", "empty")
while True:
    began = time.time()
    try:
        getattr(queue, sys.argv[1])(timeout=2)
    except OSError:
        print(began, time.time())
""",
        "--grant",
        "queue-0",
        arguments=[call],
    )


def spans(call):
    return [tuple(map(float, line.split())) for line in perdure("logs", call).stdout.splitlines()]


until(lambda: all(map(spans, CALLS))) or unable("the programs did not start")
pid = pid_of("queue-0")
for machine, part in having("names"):
    machine.hold(part)
time.sleep(1)
if not CONTROL:
    os.kill(pid, signal.SIGKILL)
time.sleep(75)
for machine in machines:
    machine.release()
mended = time.time()
until(lambda: all(spans(call)[-1][1] > mended for call in CALLS), 60) or verdict(
    False, "a call still waits 60 s after the names came back"
)
lasted = [round(max(end - start for start, end in spans(call))) for call in CALLS]
verdict(
    max(lasted) <= 50,
    (
        f"with a timeout of 2 s, the longest take lasted {lasted[0]} s and the longest dequeue"
        f" {lasted[1]} s"
    ),
)
