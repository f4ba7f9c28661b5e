#!/usr/bin/python3
"""The threads of a program poll with `take(timeout)` while the queue's server is down. Right: all
1,280 calls time out. CONTROL=1 makes only 640."""

from known_case import (CONTROL, MOUNT, WORKER, kill, logs, need, perdure, put, python, reach,
                        start, until, verdict)

ROUNDS = 10 if CONTROL else 20
POLLER = f"""
import perdure, threading
def poll(jobs):
    for _ in range({ROUNDS}):
        try: jobs.take(timeout=0.1)
        except OSError: os.write(1, b"over\\n")
queues = [perdure.Queue.open("queue-0", "jobs") for _ in range(64)]
hold()
for jobs in queues: threading.Thread(target=poll, args=[jobs]).start()
"""
perdure("up", "--pinned", "--ledger", 0)
start("poller", python(POLLER), *WORKER, *MOUNT)
reach("poller")
kill("queue-0")
put("go")
until(lambda: logs("poller").count("over") == 64 * ROUNDS, 60)
over = logs("poller").count("over")
need(over >= 640, "the polls were too slow")
verdict(over == 64 * ROUNDS, f"{over} of {64 * ROUNDS} calls timed out")
