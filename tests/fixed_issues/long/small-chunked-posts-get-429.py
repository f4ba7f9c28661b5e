#!/usr/bin/python3
"""100 clients of one token each send 20 batches of one short job, in chunked bodies, as Node.js, Go
and Java do with a stream. That is at most 100 requests and 2 KiB in flight, against limits of
12,000 and 128 MiB. There is no fault. Right: every request gets 201. CONTROL=1 sends the same
bodies with a Content-Length."""

import collections

from gateway_case import CONTROL, Client, need, together, token, up, verdict

up("--gateway", 1)
secret = token("orders", "--grant", "queue-0")
BODY = b'{"jobs":["north"]}'


def send(number):
    client = Client(secret)
    return [
        client.post(
            "/v1/queues/queue-0/jobs/batches", f"{number}-{turn}", BODY if CONTROL else iter([BODY])
        )
        for turn in range(20)
    ]


answers = sum(together(100, send), [])
counts = collections.Counter(one.status for one in answers)
need(set(counts) <= {201, 429}, f"other answers came: {counts}")
verdict(
    429 not in counts,
    f"{counts[429]} of {len(answers)} requests got 429. {next((one for one in answers if one.status == 429), '')}",
)
