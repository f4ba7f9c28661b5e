#!/usr/bin/python3
"""A client sends a job in chunks, with `Idempotency-Key` only among the trailer's fields. RFC 9110,
6.5.1 forbids merging those into the header. Right: 400, as for any POST with no key. With CONTROL=1
there is no trailer."""

import socket

from gateway_case import CONTROL, Client, JOBS, gateways, need, perdure, token, until, verdict

perdure("up", "--gateway", 1)
secret = token("shop", "--grant", "queue-0")
need(
    until(lambda: Client(secret).post(JOBS, "first", b"job").status == 201),
    "the gateway takes no job",
)
link = socket.create_connection(("127.0.0.1", gateways()["gateway-0"]))
trailer = "" if CONTROL else "Idempotency-Key: late\r\n"
link.sendall(
    f"POST {JOBS} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {secret}\r\nTransfer-Encoding: chunked\r\n\r\n3\r\njob\r\n0\r\n{trailer}\r\n".encode()
)
line = link.makefile().readline().strip()
verdict(" 400 " in line, f"the answer was {line}")
