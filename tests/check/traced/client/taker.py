"""Takes chores until one ends it. A chore's body says what to change first, and how to end."""

import os
import signal
import subprocess
import sys

import perdure
from worker import Clerk, call, note


def leave_a_child():
    """It writes once the first process has gone, which closes its input."""
    script = "cat; echo $0 >> /data/orphans"
    call("orphan", lambda stamp: children.append(
        subprocess.Popen(["sh", "-c", script, stamp], stdin=subprocess.PIPE)),
         size=16, synced=False)


def pay():
    call("transfer", lambda stamp: ledger.transfer("bank", "shop", 1, stamp), cents=1)


def borrow(_):
    jobs.append(queue.take())
    return [jobs[-1].body.decode(), jobs[-1].deliveries]


note(mark="start")
clerk, jobs, children = Clerk(), [], []
ledger, queue = perdure.Ledger.open("ledger-0"), perdure.Queue.open("queue-0", sys.argv[1])
CHANGES = {"nothing": clerk.do_memory, "pay": pay, "create": clerk.do_create,
           "child": clerk.do_child, "send": clerk.do_send, "orphan": leave_a_child}
ENDS = {"fail": lambda: os._exit(1), "succeed": lambda: os._exit(0), "unwind": sys.exit,
        "crash": lambda: os.kill(os.getpid(), signal.SIGKILL)}
clerk.do_identity()
while True:
    _, change, end = call("borrow", borrow)[0].split()
    CHANGES[change]()
    if end != "ack":
        note(mark="end")
        ENDS[end]()
    jobs[-1].ack()
