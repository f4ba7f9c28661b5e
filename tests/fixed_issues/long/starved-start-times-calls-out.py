#!/usr/bin/python3
"""A pinned server restarts, and gets no CPU for its first seconds. Right: a call with a timeout
of 2 s waits for it. CONTROL=1 lets it run."""

import signal
import time
from known_case import (CONTROL, MOUNT, WORKER, ended, kill, launch, perdure, put, python, reach,
                        start, verdict)

CALLER = """
import perdure
jobs = perdure.Queue.open("queue-0", "jobs")
jobs.length()
hold()
try: jobs.start_enqueue("job").wait(2); print("answered")
except OSError as error: print(error)
"""
perdure("up", "--pinned", "--ledger", 0)
start("caller", python(CALLER), *WORKER, *MOUNT)
reach("caller")
kill("queue-0")
server = launch("serve", "queue", "--name", "queue-0")
if not CONTROL:
    server.send_signal(signal.SIGSTOP)
put("go")
time.sleep(10)
server.send_signal(signal.SIGCONT)
said = ended("caller")
verdict("answered" in said, f"the caller said '{said}'")
