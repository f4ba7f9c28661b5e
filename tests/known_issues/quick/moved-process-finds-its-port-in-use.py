#!/usr/bin/python3
"""A process with a published port is moved by a drain while it is paused, and another program takes
that port. Right: once it runs, `ps` shows an address that answers. CONTROL=1 takes another port."""

import socket

from known_case import CONTROL, need, perdure, python, reach, start, state, until, verdict

perdure("up", "--nodes", 4, "--storage", 0, "--queue", 0, "--ledger", 0)
start("web", python("""
import socket
listener = socket.create_server(("127.0.0.1", 8080))
print("ready")
while True: listener.accept()[0].sendall(b"!")
"""), "--publish", 8080)
reach("web")
home = state("web")["node"]
perdure("pause", "web")
with socket.create_server(("127.0.0.1", 8081 if CONTROL else 8080)):
    perdure("drain", home, "--yes")
    perdure("resume", "--detach", "web")
    until(lambda: state("web").get("published"), 10)
    web = state("web")
    need(web["state"] == "running" and web["node"] != home, f"it did not move: {web}")
    if not web["published"]:
        verdict(False, f"it runs on {web['node']} with no address: {web['publish_error']}")
    port = int(web["published"].rpartition(":")[2])
    answer = socket.create_connection(("127.0.0.1", port), 10).recv(1)
    verdict(answer == b"!", f"port {port} answered {answer!r}")
