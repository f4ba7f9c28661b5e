#!/usr/bin/python3
"""Right: a site that is restored beside its running original, as maintenance.md offers for a test,
never answers the original's callers. Every order that is confirmed at the original's published port
is in the original's ledger. The original's web server is paused and resumed while the drill runs.
CONTROL=1 does not start the drill. """

import os
import socket
import time

from operator_case import (
    CONTROL,
    LIBRARY,
    PYTHON,
    TMP,
    logs,
    main,
    need,
    open_accounts,
    perdure,
    said,
    start,
    state,
    until,
    use,
    verdict,
)

WEB = """
import socket, perdure
ledger = perdure.Ledger.open("ledger-0")
server = socket.create_server(("", 8080))
print("ready", flush=True)
while True:
    peer, _ = server.accept()
    with peer:
        if order := peer.recv(100).decode():
            ledger.transfer("customer", "carrier", 1, order)
            peer.sendall(b"paid")
"""


def order(port, name):
    for _ in range(100):
        try:
            with socket.create_connection(("127.0.0.1", port), 10) as link:
                link.sendall(name.encode())
                return link.recv(10) == b"paid"
        except ConnectionRefusedError:
            time.sleep(0.2)


@main
def run():
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    use("original")
    perdure("up", "--nodes", 4, "--racks", 4, "--storage", 0, "--queue", 0)
    open_accounts()
    start("web", [PYTHON, "-c", WEB], *LIBRARY, "--grant", "ledger-0", "--publish", f"{port}:8080")
    need(
        until(lambda: "ready" in logs("web"), 60) and order(port, "order-0"),
        "the web server did not start",
    )
    perdure("backup", TMP + "/backup")
    if not CONTROL:
        use("drill")
        told = said(perdure("restore", TMP + "/backup"))
        perdure("up")
        need(
            until(lambda: state("web").get("state") in ("running", "paused"), 60),
            "the drill's process did not resume",
        )
        use("original")
    if os.environ.get("HOW") == "drain":
        perdure("drain", state("web")["node"])
    else:
        perdure("pause", "web")
        time.sleep(3)
        perdure("resume", "--detach", "web")
    time.sleep(3)
    confirmed = [name for name in (f"order-{n}" for n in range(1, 6)) if order(port, name)]
    entries = perdure("ledger", "entries").stdout
    lost = [name for name in confirmed if name not in entries]
    if lost and not CONTROL:
        note = said(perdure("ps", "web"))
        use("drill")
        there = [name for name in lost if name in perdure("ledger", "entries").stdout]
        verdict(
            False,
            f"{len(lost)} confirmed orders are not in the original's ledger, and {len(there)} are in the drill's. {note}. restore said: {told}",
        )
    verdict(
        len(confirmed) == 5 and not lost,
        f"{len(confirmed)} of 5 orders were confirmed, and {len(lost)} lost",
    )
