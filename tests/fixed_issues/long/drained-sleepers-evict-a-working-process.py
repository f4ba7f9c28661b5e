#!/usr/bin/python3
"""A drain moves sleeping processes like any others, and sleepers reserve no memory for the pages
that they have given up. So to drain a node of sleepers must not stop the working processes of other
nodes, which resets their connections. Four nodes have 300 MiB each, 16 sleepers of 100 MiB, and
four younger workers of 100 MiB. Each worker talks over one TCP connection to this script. It drains
one node, and looks only at the workers of the other three. CONTROL=1 kills that node in place of
the drain."""

import socket
import threading
import time

from process_case import (
    CONTROL,
    IDLER,
    PYTHON,
    await_word,
    build,
    events,
    give_up,
    kill,
    perdure,
    processes,
    racks,
    start,
    stdout,
    until,
    verdict,
)

listener = socket.create_server(("127.0.0.1", 0))


def echo(peer):
    try:
        while byte := peer.recv(1):
            peer.send(byte)
    except OSError:
        pass


def serve():
    while True:
        threading.Thread(target=echo, args=listener.accept()[:1], daemon=True).start()


threading.Thread(target=serve, daemon=True).start()
worker = f"""
import socket, time
heap = bytearray(b"x") * (100 << 20)
line = socket.create_connection(("127.0.0.1", {listener.getsockname()[1]}))
print("ready", flush=True)
try:
    while line.send(b"?") and line.recv(1): time.sleep(0.2)
except OSError as error: print("cut:", error, flush=True)
while True: time.sleep(0.2)
"""
racks(4, 300)
start("idle", build(IDLER) + ["100"], "--count", 16)
if not until(lambda: sum(p["asleep"] for p in processes()) == 16, 150):
    give_up("the fleet never fell asleep")
start("work", [PYTHON, "-c", worker], "--count", 4)
for number in range(4):
    await_word(f"work-{number}")
time.sleep(7)
workers = {p["name"]: p["node"] for p in processes() if p["name"].startswith("work")}
node = min(["node-0", "node-1", "node-2", "node-3"], key=list(workers.values()).count)
others = [name for name in workers if workers[name] != node]
if any("cut" in stdout(name) for name in others):
    give_up("a worker was cut before the drain")
kill(node) if CONTROL else perdure("drain", "--yes", node, timeout=100)
time.sleep(10)
cut = [name for name in others if "cut" in stdout(name) and events(f"evicted           {name}:")]
verdict(
    not cut,
    f"{len(cut)} of the {len(others)} workers on other nodes were evicted and lost their connections, as {node} went",
)
