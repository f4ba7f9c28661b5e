#!/usr/bin/python3
"""A queue's server freezes as it commits two consumers' removals. The first one's timed `take`
gives up. Right: the second gets its messages in order. CONTROL=1 gives the `take` no timeout."""

import os
import signal
import subprocess
import time
from known_case import (CONTROL, MOUNT, WORKER, ended, part, perdure, put, python, reach, start,
                        verdict)

HEAD = "import perdure\njobs = perdure.Queue.open('queue-0', 'jobs')\njobs.length()\nhold()\n"
FIRST = f"""
try: job = jobs.take(timeout={None if CONTROL else 12})
except OSError: print("given up")
time.sleep(99)
"""
SECOND = "time.sleep(2)\nprint((jobs.dequeue().body + jobs.dequeue().body).decode())"
WRITES = "fdatasync,fsync,pwrite64,pwritev2"
perdure("up", "--pinned", "--ledger", 0)
for body in "123":
    perdure("queue", "enqueue", "jobs", body)
for name, source in ("first", FIRST), ("second", SECOND):
    start(name, python(HEAD + source), *WORKER, *MOUNT)
    reach(name)
time.sleep(4)  # The server's own commits are over by then.
server = part("queue-0")["pid"]
os.kill(server, signal.SIGSTOP)
put("go")
slow_disk = subprocess.Popen(["strace", "-qqf", "-p", str(server), "-o", "/dev/null",
                              "-e", f"inject={WRITES}:delay_exit=60s"])
time.sleep(4)
os.kill(server, signal.SIGCONT)
time.sleep(2)
os.kill(server, signal.SIGSTOP)
if not CONTROL:
    reach("first", "given up")
slow_disk.kill()
slow_disk.wait()
os.kill(server, signal.SIGCONT)
got = list(ended("second"))
verdict(got == sorted(got), f"the second consumer got {got}")
