#!/usr/bin/env python3
"""A queue's server is frozen after `dequeue(timeout=1)` has seen a message, and before it has
removed it. The call must end within a few seconds all the same. CONTROL=1 freezes nothing."""
import os
import signal

from case import FILES, LIBRARY, MOUNT, PY_HEAD, PYTHON, logs, parts, perdure, ready, start, until
from case import verdict

# It stops between the two steps of the call, so that the freeze falls there.
CONSUMER = """
import contextlib, perdure
jobs = perdure.Queue.open("queue-0", "jobs")
jobs.enqueue("invoice")
remove = perdure.Queue.try_dequeue
perdure.Queue.try_dequeue = lambda queue: hold() or remove(queue)
with contextlib.suppress(perdure.CallError): jobs.dequeue(timeout=1)
print("ended", flush=True)
"""

perdure("up")
start("consumer", [PYTHON, "-c", PY_HEAD + CONSUMER], *MOUNT, *LIBRARY, "--grant", "queue-0")
ready("consumer")
if not os.environ.get("CONTROL"):
    os.kill(parts()["queue-0"]["pid"], signal.SIGSTOP)
open(FILES + "/go", "w").close()
has_ended = until(lambda: "ended" in logs("consumer"), 5)
verdict(has_ended, "it ended" if has_ended else "it still waits after 5 s")
