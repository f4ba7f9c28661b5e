#!/usr/bin/python3
"""A queue's disk stalls as it removes message 1 for a `dequeue` with a timeout, which gives up.
Another consumer then gets both messages. Right: the second consumer gets its messages in order.
CONTROL=1 gives the first dequeue no timeout."""

import re
import subprocess
import time
from known_case import (
    CONTROL,
    MOUNT,
    TMP,
    WORKER,
    ended,
    kill,
    logs,
    need,
    part,
    perdure,
    put,
    python,
    reach,
    read,
    start,
    state,
    until,
    use,
    verdict,
)

HEAD = "import perdure\njobs = perdure.Queue.open('queue-0', 'jobs')\njobs.length()\nhold()\n"
for turn in range(6):
    use(f"site-{turn}")
    perdure("up", "--pinned", "--ledger", 0)
    for body in "1", "2":
        perdure("queue", "enqueue", "jobs", body)
    start(
        "first",
        python(
            HEAD
            + f"try: print(jobs.dequeue(timeout={None if CONTROL else 3}).body)\nexcept OSError as"
            " error: print(error)"
        ),
        *WORKER,
        *MOUNT,
    )
    start(
        "second",
        python(HEAD + "time.sleep(2)\nwhile True: print('got', jobs.dequeue().body.decode())"),
        *WORKER,
        *MOUNT,
    )
    reach("first")
    reach("second")
    time.sleep(4)  # The server's own commits are over by then.
    calls = "fdatasync,fsync,pwrite64,pwritev2"
    slow_disk = subprocess.Popen(
        [
            "strace",
            "-f",
            "-p",
            str(part("queue-0")["pid"]),
            "-o",
            TMP + "/trace",
            "-e",
            "trace=" + calls,
            "-e",
            f"inject={calls}:delay_exit=45s:when=1",
        ],
        stderr=subprocess.PIPE,
    )
    slow_disk.stderr.readline()
    put("go")
    until(lambda: state("first").get("state") == "exited", 5 if CONTROL else 60)
    slow_disk.kill()
    need(read(TMP + "/trace"), "the disk never stalled")
    text = ended("first")
    if "Connection timed out" not in text:
        break
    kill()
need("Connection timed out" not in text, "the dequeue timed out before its removal")
until(lambda: logs("second").count("got") == 2, 10)
order = re.findall(r"got (\d)", logs("second"))
need(order, "the second consumer got nothing")
verdict(order == sorted(order), f"the first consumer said '{text}', and the second got {order}")
