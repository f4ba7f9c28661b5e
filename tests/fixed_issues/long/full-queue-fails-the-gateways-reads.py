#!/usr/bin/python3
"""A queue server's disk is full. One client repeats its POST after each 503, as the manual tells it
to. Another, with its own token, only reads: a finished job in another queue, and a wait for a job.
The manual says that each POST gets 503, and that reads run on a full server. Right: every GET gets
200. CONTROL=1 fills the disk too, but sends no POST."""

import collections
import os
import subprocess
import time

from gateway_case import (
    CONTROL,
    Client,
    JOBS,
    SITE,
    TMP,
    attempt,
    need,
    new_disk,
    perdure,
    sh,
    together,
    token,
    verdict,
)

perdure("up", "--gateway", 1)
perdure("down")
sh("mv", SITE + "/queue-0", TMP + "/queue-0")
new_disk("queue-0", 64)
sh("cp", "-a", TMP + "/queue-0/.", SITE + "/queue-0")
perdure("up")
sender, reader = (token(name, "--grant", "queue-0") for name in ("sender", "reader"))
client = Client(reader)
need(
    client.post("/v1/queues/queue-0/reports/jobs", "old", b"north").status == 201
    and client.post("/v1/queues/queue-0/reports/jobs", "open", b"south").status == 201,
    "no job was taken in",
)
perdure("queue", "dequeue", "reports")
subprocess.run(f"cat /dev/zero > {SITE}/queue-0/filler", shell=True, stderr=subprocess.DEVNULL)
need(
    any(
        Client(sender).post(JOBS, f"fill-{n}", os.urandom(1 << 20)).status == 503 for n in range(30)
    ),
    "the server never became full",
)
end = time.monotonic() + 35


def work(number):
    client, seen = Client(reader if number else sender), collections.Counter()
    while time.monotonic() < end and (number or not CONTROL):
        answer = (
            client.post(JOBS, "order-17", b"east")
            if number == 0
            else client.get(
                "/v1/queues/queue-0/reports/jobs/" + ["", "old", "open?wait=20"][number]
            )
        )
        seen[answer.status] += 1
        time.sleep(0.05 if number == 0 else 1)
    return dict(seen)


posts, reads, waits = together(3, work)
by_command = attempt("queue", "result", "reports", "old", "--client", "reader", "--json")
verdict(
    set(reads) | set(waits) == {200},
    f"POSTs got {posts}, reads got {reads}, and waits got {waits}. A command read {by_command.stdout}",
)
