#!/usr/bin/python3
"""Right: `take(timeout)` on an empty queue ends. Only the time for which its node stood still is
left out, and it is put off by 30 s at most. A node is stopped for 0.4 s of every 0.6 s, as by a
crowded hypervisor, so it runs a third of the time. One program sleeps 2 s at a time, and another
takes with a timeout of 2 s. In 70 s a take must end. With CONTROL=1 the node runs as large a share,
but in turns of 40 and 20 ms. Needs root."""

import signal
import time

from limits_world import CONTROL, lay_out, lines, machines, python, unable, until, verdict

STOPPED, RUNNING = (0.04, 0.02) if CONTROL else (0.4, 0.2)
lay_out([["node-0", "names-0", "coordinator-0", "etcd-0"], ["queue-0"]], "pinned = true")
python(
    "taker",
    """
import time, perdure
queue = perdure.Queue.open("queue-0", "jobs")
while True:
    try:
        queue.take(timeout=2)
    except OSError:
        print("ended", time.time())
""",
    "--grant",
    "queue-0",
)
python("sleeper", "import time\nwhile True: time.sleep(2); print('ended', time.time())")
until(lambda: lines("taker", "ended") and lines("sleeper", "ended")) or unable(
    "the programs did not start"
)
braked = time.time()
while time.time() < braked + 75:
    machines[0].signal("node-0", signal.SIGSTOP), time.sleep(STOPPED)
    machines[0].signal("node-0", signal.SIGCONT), time.sleep(RUNNING)
takes, sleeps = (
    sum(braked + 5 < line[0] < braked + 75 for line in lines(name, "ended"))
    for name in ("taker", "sleeper")
)
sleeps > 10 or unable("the node hardly ran")
verdict(
    takes > 0,
    f"in 70 s, of which the node ran 23 s, {sleeps} sleeps of 2 s ended, and {takes} takes with a timeout of 2 s",
)
