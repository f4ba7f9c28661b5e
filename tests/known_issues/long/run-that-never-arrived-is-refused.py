#!/usr/bin/python3
"""A link loses the request of a `run`. Before it asks again, another `run` loses its reply, that
one's process is purged, and the site restarts. Right: the first still starts its process.
CONTROL=1 leaves the other `run` out."""

import contextlib
import itertools
import re
import select
import socket
import socketserver
import threading
from collections.abc import Callable
from known_case import (CONTROL, ONLY_STORAGE, SITE, attempt, need, perdure, read, said, state,
                        verdict, write)

PROGRAM = ["--", "true"]
perdure("up", *ONLY_STORAGE)
perdure("run", *PROGRAM)
DESCRIBED = read(SITE + "/site.toml")
NODE_PORT = int(re.findall(r"port = (\d+)", DESCRIBED)[0])


def link(name: str, breaks: Callable[[int, bool], bool]) -> list[str]:
    """Options for a link to the node. `breaks` gets the count of the command's bursts, and
    whether the bytes are the node's. Only the first connection can break."""
    connections = itertools.count()

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            is_first, bursts = next(connections) == 0, 0
            with contextlib.suppress(OSError), \
                    socket.create_connection(("127.0.0.1", NODE_PORT)) as node:
                while data := (source := select.select([self.request, node], [], [])[0][0]).recv(
                        1 << 20):
                    bursts += source is not node
                    if is_first and breaks(bursts, source is node):
                        return
                    (self.request if source is node else node).sendall(data)

    relay = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Relay)
    relay.daemon_threads = True
    threading.Thread(target=relay.serve_forever, daemon=True).start()
    file = f"{SITE}/{name}.toml"
    write(file, DESCRIBED.replace(f"port = {NODE_PORT}", f"port = {relay.server_address[1]}"))
    return ["--site", file]


def come_and_go(name: str) -> None:
    if not CONTROL:
        options = link("other", lambda _, is_reply: is_reply and bool(state(name)))
        perdure("run", *options, "--detach", "--name", name, *PROGRAM)
        perdure("wait", name)
        perdure("rm", "--purge", name)
    for _ in range(2):
        perdure("down")
        perdure("up")


for lost in range(2, 9):
    def lose_request(bursts: int, _: bool, lost: int = lost) -> bool:
        if bursts == lost:
            come_and_go(f"job-{lost}")
        return bursts == lost

    done = attempt("run", *link("first", lose_request), "--detach", "--name", f"job-{lost}",
                   *PROGRAM, timeout=90)
    if "may have run" in done.stderr:
        verdict(False, said(done))
    need(done.returncode == 0, said(done))
verdict(True, "each run started its process")
