#!/usr/bin/python3
"""A gateway is frozen for 20 s, as when its virtual machine is paused. A token is revoked at the
start of that. 15 s later, 20 transfers are sent with it. The tokens' shard has a leader throughout.
Right: none of them is made. CONTROL=1 does not freeze the gateway."""

import os
import signal
import threading
import time

from gateway_case import CONTROL, Client, need, part, perdure, together, token, up, verdict

up("--gateway", 1)
perdure("ledger", "open", "firm", 10**9)
perdure("ledger", "open", "carrier")
secret = token("leaked", "--grant", "ledger-0")


def pay(number):
    return (
        Client(secret)
        .post(
            "/v1/ledgers/ledger-0/transfers",
            f"k{number}",
            {"from": "firm", "to": "carrier", "cents": 1},
        )
        .status
    )


need(pay("first") == 201, "the token never worked")
pid = part("gateway-0")["pid"]
if not CONTROL:
    os.kill(pid, signal.SIGSTOP)
perdure("token", "revoke", "leaked")
time.sleep(15)
threading.Timer(5, os.kill, (pid, signal.SIGCONT)).start()
answers = together(20, pay)
paid = int(perdure("ledger", "balance", "carrier").stdout.split()[0]) - 1
verdict(
    paid == 0,
    f"{paid} of 20 transfers that were sent 15 s after the revocation were made. Answers: {sorted(set(answers))}",
)
