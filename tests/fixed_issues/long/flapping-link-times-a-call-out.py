#!/usr/bin/python3
"""A program asks a pinned queue server for a length, with a timeout of 2 s. The link of the
server's machine fails for about a second at a time, and the server runs throughout. Right: no call
times out. With CONTROL=1 the link works for two seconds between its failures. Needs root."""

import random
import time

from promises_world import (
    CONTROL,
    apart,
    cut,
    found,
    machines,
    perdure,
    python,
    servers,
    shards,
    unable,
    until,
    verdict,
)
import promises_world

promises_world.whole = (
    lambda: (now := shards())
    and all(s["state"] == "ok" for s in now)
    and servers().get("queue-0", {}).get("state") == "running"
)
found(4, ["queue-0"], "pinned = true")
for n in range(8):
    python(
        f"asker-{n}",
        """
import time, perdure
queue = perdure.Queue.open("queue-0", "jobs"); print("ready")
while True:
    try: queue.handle.start(perdure._library.Op.QUEUE_LENGTH, decode=bool).wait_or_cancel(2); print("answered")
    except perdure.CallError as error: print(error)
    time.sleep(0.2)""",
        "--grant",
        "queue-0",
    )


def outputs():
    return [perdure("logs", f"asker-{n}").stdout for n in range(8)]


if not until(lambda: all("answered" in text for text in outputs())):
    unable("the programs do not start")
time.sleep(5)
for _ in range(10 if CONTROL else 30):
    cut(apart(machines[:1])), time.sleep(random.uniform(0.6, 1.1)), cut(), time.sleep(
        2 if CONTROL else random.uniform(0.15, 0.3)
    )
time.sleep(5)
text = "".join(outputs())
verdict(
    "timed out" not in text,
    f"{text.count('timed out')} calls timed out, and {text.count('answered')} were answered",
)
