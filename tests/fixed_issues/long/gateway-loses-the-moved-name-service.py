#!/usr/bin/python3
"""The replicas of the name service move to other machines, one at a time, by the steps of
growing.md. The site stays healthy. Later the queue's server moves too, in a drain. Commands and
programs find it. Right: so does the gateway, and a POST gets 201 within a minute. CONTROL=1 leaves
the name service where it is."""

import time

from gateway_case import (
    CONTROL,
    Client,
    JOBS,
    SITE,
    need,
    perdure,
    primary,
    say,
    status,
    token,
    until,
    up,
    verdict,
)

up("--gateway", 1)
client = Client(token("orders", "--grant", "queue-0"))
need(client.post(JOBS, "first", b"north").status == 201, "the gateway never worked")
for number in [] if CONTROL else range(3):
    name = f"names-{number}"
    perdure("down", "--only", name)
    text = open(SITE + "/site.toml").read().replace(f'"{name}", ', "")
    text = text.replace(
        "[gateways]",
        f'[[machine]]\nname = "new-{number}"\nrack = "rack-{number}"\nhost = "127.0.0.1"\nport = {9000 + 10 * number}\n'
        f'dir = "new-{number}"\nparts = ["{name}"]\n\n[gateways]',
    )
    open(SITE + "/site.toml", "w").write(text)
    perdure("up")
    time.sleep(3)
need(
    until(lambda: not status()["problems"], 30), f"the site is not healthy: {status()['problems']}"
)
need(client.post(JOBS, "second", b"south").status == 201, "the gateway failed before the drain")
perdure("drain", primary("queue-0"), "--yes", timeout=90)
perdure("queue", "enqueue", "jobs", "east")
end = time.monotonic() + 60
while (answer := client.post(JOBS, "third", b"west")).status != 201 and time.monotonic() < end:
    say(answer)
verdict(
    answer.status == 201,
    f"after the drain a command reached the queue, and the gateway gave {answer}. Problems in status: {status()['problems']}",
)
