#!/usr/bin/python3
"""`queue length --json` is to count the messages that are waiting, taken and set aside, as `queue
ls --json` and the gateway do. Right: it has `set_aside` when that is 0 too. CONTROL=1 reads `queue
ls --json`."""

import json

from operator_case import CONTROL, main, perdure, verdict


def body():
    perdure("up")
    perdure("queue", "enqueue", "jobs", "north")
    counts = (
        json.loads(perdure("queue", "ls", "--json").stdout)["queues"][0]
        if CONTROL
        else json.loads(perdure("queue", "length", "jobs", "--json").stdout)
    )
    verdict(counts.get("set_aside") == 0, f"it gives {counts}")


main(body)
