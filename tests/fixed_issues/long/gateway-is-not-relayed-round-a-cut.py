#!/usr/bin/python3
"""The link fails between the gateway's rack and the rack where the queue's server runs. Every other
link works. The guarantees say that calls are relayed around a broken link between two racks, and a
program beside the gateway is. Right: a POST gets 201 within a minute. CONTROL=1 cuts no link."""

import json
import time

from gateway_machines import (
    CONTROL,
    Client,
    JOBS,
    PYTHON,
    WORKER,
    cut,
    logs,
    machine_of,
    machines,
    need,
    perdure,
    primary,
    say,
    status,
    token,
    until,
    verdict,
)

machines()
client = Client(token("orders", "--grant", "queue-0"))
need(client.post(JOBS, "first", b"north").status == 201, "the gateway never worked")
server = primary("queue-0")
need(server in ("node-0", "node-1"), f"the queue runs on {server}")
perdure(
    "run",
    "--detach",
    "--name",
    "sender",
    "--count",
    16,
    *WORKER,
    "--",
    PYTHON,
    "-uc",
    """
import perdure, time
queue = perdure.Queue.open("queue-0", "other")
while True:
    queue.enqueue("x")
    print(time.time())
    time.sleep(1)
""",
)


def beside():
    return [
        one["name"]
        for one in json.loads(perdure("ps", "--json").stdout)["processes"]
        if one["node"] == "node-3"
    ]


need(beside() and until(lambda: logs(beside()[0]), 60), "no program runs beside the gateway")
if not CONTROL:
    cut(3, machine_of(server))
end = time.monotonic() + 60
time.sleep(2)
while (answer := client.post(JOBS, "second", b"south")).status != 201 and time.monotonic() < end:
    say(answer)
    time.sleep(1)
ages = [round(time.time() - float(logs(name).split()[-1])) for name in beside()]
verdict(
    answer.status == 201,
    f"the gateway gave {answer}. The programs on its machine last enqueued {ages} s ago. The queue runs on {primary('queue-0')}. "
    f"Problems in status: {[one['headline'] for one in status()['problems']]}",
)
