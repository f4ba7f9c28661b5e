#!/usr/bin/python3
"""Right: a site of six racks goes on unaided when it loses two racks' disks at once. Here two
disks of the queue's shard stop answering for good, while their nodes stay up. Within 160 s, which
is well past repair_after_s and quarantine_after_s, the queue must take a message again and every
process must print again. With CONTROL=1 the two machines are switched off instead."""
import time
from promises_world import (
    CONTROL,
    Machine,
    ask,
    began,
    each,
    found,
    machines,
    perdure,
    python,
    say,
    servers,
    unable,
    until,
    verdict,
)
from concurrent.futures import ThreadPoolExecutor

found(6)
python("clock", "import time\nwhile True: print(time.time()); time.sleep(0.5)", "--count", 12)
python(
    "sender",
    (
        "import time, perdure\nqueue = perdure.Queue.open('queue-0', 'q')\nwhile True:"
        " queue.enqueue('x'); print(time.time()); time.sleep(0.5)"
    ),
    "--count",
    6,
    "--grant",
    "queue-0",
)
names = [process["name"] for process in ask("ps")["processes"]]


def printed(name):
    return float((perdure("logs", name, timeout=5).stdout.split() or [0])[-1])


def still(since):
    return [
        name
        for name, last in zip(names, ThreadPoolExecutor(len(names)).map(printed, names))
        if last < since
    ]


until(lambda: not still(began)) or unable("the programs did not start")
queue = servers()["queue-0"]["replicated"]
struck = [
    machines[int(copy["node"][5:])] for copy in queue["copies"] if copy["node"] != queue["node"]
][-2:]
each(Machine.power_off if CONTROL else lambda machine: machine.stall(True), struck)
lost = time.time()
if until(lambda: not still(lost + 2), 160, 3):
    verdict(True, f"every process went on within {time.time() - lost:.0f} s")
stuck = still(lost + 2)
say([problem["headline"] for problem in ask("status").get("problems", [])])
verdict(
    not stuck,
    (
        f"{time.time() - lost:.0f} s after two disks hung, {len(stuck)} of {len(names)} processes"
        f" have shown no further output: {' '.join(stuck)}"
    ),
)
