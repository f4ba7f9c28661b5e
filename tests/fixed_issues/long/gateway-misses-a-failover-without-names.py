#!/usr/bin/python3
"""A site of four racks has one replica of the name service. Its machine is lost, and the queue's
server ran there too. The queue fails over, and a program goes on enqueuing, since a failover needs
no replica of the name service. Right: the gateway, on another machine, takes orders again within a
minute. CONTROL=1 leaves the replica running."""

import os
import signal
import time

from gateway_case import (
    CONTROL,
    Client,
    JOBS,
    SITE,
    WORKER,
    case,
    logs,
    need,
    perdure,
    primary,
    python,
    say,
    token,
    until,
    up,
    verdict,
)

up("--gateway", 1)
text = open(SITE + "/site.toml").read().replace('"names-0", ', "").replace('"names-2", ', "")
perdure("down")
open(SITE + "/site.toml", "w").write(text)
perdure("up")
client = Client(token("orders", "--grant", "queue-0"))
need(client.post(JOBS, "first", b"north").status == 201, "the gateway never worked")
python(
    "sender",
    """
import perdure, time
queue = perdure.Queue.open("queue-0", "other")
while True:
    queue.enqueue("x")
    print(time.time())
    time.sleep(1)
""",
    *WORKER,
)
need(until(lambda: logs("sender"), 60), "the program did not start")
time.sleep(3)
lost = [
    one
    for one in case.parts().values()
    if one["machine"] == "machine-1" and one["kind"] not in ("queue", "ledger", "storage")
]
need(
    primary("queue-0") == "node-1" and "names-1" in [one["name"] for one in lost],
    "the queue and the name service are apart",
)
for one in lost:
    if not (CONTROL and one["kind"] == "names"):
        os.kill(one["pid"], signal.SIGKILL)
end = time.monotonic() + 60
time.sleep(2)
while (answer := client.post(JOBS, "second", b"south")).status != 201 and time.monotonic() < end:
    say(answer)
    time.sleep(1)
verdict(
    answer.status == 201,
    f"the gateway gave {answer}. The program last enqueued {time.time() - float(logs('sender').split()[-1]):.0f} s ago",
)
