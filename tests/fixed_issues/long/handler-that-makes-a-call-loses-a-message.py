#!/usr/bin/python3
"""A Python consumer loops on work(dequeue()). Its signal handler makes one call to a server, and
then raises, as a SIGTERM handler that releases a lease and exits does. Right: each message reaches
the program, or is still in its queue or set aside. The handler is disarmed before the program reads
a message. The control's handler only raises."""

import json
import os

from known_case import (
    CONTROL,
    TMP,
    WORKER,
    finish,
    launch,
    need,
    perdure,
    python,
    start,
    verdict,
    write,
)

COUNT = 3000
perdure("up")
write(TMP + "/lines", "".join(f"{n}\n" for n in range(COUNT)))
need(
    launch("queue", "enqueue", "jobs", "--lines", "-", stdin=open(TMP + "/lines")).wait() == 0,
    "cannot enqueue",
)
start(
    "worker",
    python(
        f"""
import errno, perdure, random, signal
jobs, notes = perdure.Queue.open('queue-0', 'jobs'), perdure.Queue.open('queue-0', 'notes')
class Stop(Exception): pass
def handler(*_):
    global armed
    if not armed: return
    armed = False
    if not {CONTROL}: notes.length()
    raise Stop
def work(message):
    global armed
    armed = False; print('got', int(message.body))
signal.signal(signal.SIGALRM, handler); stops = 0; usual = 0.004
while True:
    try:
        armed = True; signal.setitimer(signal.ITIMER_REAL, usual * random.uniform(0.5, 1.5))
        work(jobs.try_dequeue() if {os.environ.get('WAY') == 'try'} else jobs.dequeue(2)); usual *= 0.98
    except Stop: stops += 1; usual *= 1.02
    except perdure.CallError: break
armed = False; signal.setitimer(signal.ITIMER_REAL, 0); print('stops', stops)
"""
    ),
    *WORKER,
)
lines = finish("worker", 180).splitlines()
need(
    lines and lines[-1].startswith("stops") and lines[-1] != "stops 0",
    f"the worker did not end well: {lines[-3:]}",
)
got = {int(line[4:]) for line in lines if line.startswith("got ")}
left = json.loads(perdure("queue", "length", "jobs", "--json").stdout)
lost = COUNT - len(got) - sum(left.values())
verdict(
    lost == 0, f"{lost} of {COUNT} messages are nowhere, after {lines[-1]}; the queue has {left}"
)
