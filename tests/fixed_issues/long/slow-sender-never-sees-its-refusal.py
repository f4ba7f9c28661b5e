#!/usr/bin/python3
"""A client on a link of 2 Mbit/s sends a job with Python's http.client, which reads the answer only
after it has sent the body, as `requests` does. One job has 1.5 MiB, which is too large, and one has
1 MiB and a revoked token. The manual says to repeat a request after a lost connection. Right: they
get 413 and 401, so that the client stops. CONTROL=1 leaves the link fast."""

import time

from gateway_case import CONTROL, Client, JOBS, gateways, need, perdure, sh, token, verdict

perdure("up", "--gateway", 1)
good, revoked = (token(name, "--grant", "queue-0") for name in ("good", "revoked"))
perdure("token", "revoke", "revoked")
sh("ip", "link", "set", "lo", "mtu", 1500)
if not CONTROL:
    sh("tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb")
    sh("tc", "class", "add", "dev", "lo", "parent", "1:", "classid", "1:1", "htb", "rate", "2mbit")
    sh(
        "tc",
        "filter",
        "add",
        "dev",
        "lo",
        "parent",
        "1:",
        "u32",
        "match",
        "ip",
        "dport",
        gateways()["gateway-0"],
        "0xffff",
        "flowid",
        "1:1",
    )
time.sleep(2)
need(
    Client(good).post(JOBS, "fits", bytes(1 << 20)).status == 201,
    "a job of 1 MiB does not get through",
)
answers = [
    Client(secret).post(JOBS, "order-17", bytes(size))
    for secret, size in [(good, 3 << 19), (revoked, 1 << 20)]
    for _ in range(2)
]
verdict([one.status for one in answers] == [413, 413, 401, 401], f"the answers were {answers}")
