#!/usr/bin/python3
"""A client fetches a file of 16 MiB from the gateway, and is busy for 40 s after the first MiB. The
manual allows a request and its answer 90 s. Right: it gets the whole file. With CONTROL=1 it is
busy for 20 s."""

import os
import time

from gateway_case import CONTROL, Client, TMP, http, need, perdure, token, until, verdict

perdure("up", "--gateway", 1)
with open(TMP + "/plan", "wb") as file:
    file.write(content := os.urandom(16 << 20))
perdure("storage", "put", TMP + "/plan", "/plan")
client = Client(token("reader", "--grant", "storage-0"))
need(
    until(lambda: client.get("/v1/files/storage-0/plan?length=1").status == 200),
    "the file cannot be fetched",
)
client.connection.request(
    "GET", "/v1/files/storage-0/plan", headers={"Authorization": "Bearer " + client.secret}
)
answer, got, asked = client.connection.getresponse(), b"", time.monotonic()
try:
    got += answer.read(1 << 20)
    time.sleep(20 if CONTROL else 40)
    while piece := answer.read1(1 << 20):
        got += piece
except (OSError, http.client.HTTPException) as error:
    verdict(
        False,
        f"{error!r} after {time.monotonic() - asked:.0f} s and {len(got)} of {len(content)} bytes",
    )
verdict(got == content, f"it got {len(got)} of {len(content)} bytes")
