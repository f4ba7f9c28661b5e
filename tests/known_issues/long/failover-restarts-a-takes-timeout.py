#!/usr/bin/python3
"""Right: `take` and `dequeue` on an empty queue end within 3 s of their timeout, or within 30 s
more if the server seems slow. Each waits with a timeout of 60 s. After 55 s the queue server's
process is killed, and is back within a second. Both must end within 60 + 3 + 30 + 10 s. With
CONTROL=1 nothing is killed."""
import os
import signal
import time
from promises_world import CONTROL, found, perdure, pid_of, python, unable, until, verdict

found(4)
CALLS = ("take", "dequeue")
for call in CALLS:
    python(
        call,
        """
import errno, sys, time, perdure
queue = perdure.Queue.open("queue-0", "empty")
print("waits")
began = time.time()
try:
    getattr(queue, sys.argv[1])(timeout=60)
except OSError as error:
    print(errno.errorcode[error.errno], perdure.status().resumes, round(time.time() - began))
""",
        "--grant",
        "queue-0",
        arguments=[call],
    )


def words(call):
    return perdure("logs", call).stdout.split()


until(lambda: all(map(words, CALLS))) or unable("the programs did not start")
started, pid = time.time(), pid_of("queue-0")
time.sleep(started + 55 - time.time())
if not CONTROL:
    os.kill(pid, signal.SIGKILL)
struck = time.time()
perdure("queue", "length", "empty", check=True)
away = time.time() - struck
until(lambda: all(len(words(call)) == 4 for call in CALLS), 90, 1) or verdict(
    False, "a call with a timeout of 60 s still waits after 145 s"
)
if any(words(call)[1:3] != ["ETIMEDOUT", "0"] for call in CALLS):
    unable(f"a program was resumed, or got another error: {[words(call) for call in CALLS]}")
lasted = [int(words(call)[3]) for call in CALLS]
verdict(
    max(lasted) <= 103,
    (
        f"with a timeout of 60 s, take ended after {lasted[0]} s and dequeue after {lasted[1]} s."
        f" The server was away for {away:.1f} s."
    ),
)
