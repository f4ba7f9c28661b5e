#!/usr/bin/python3
"""A program holds a lock on a server that is killed. Right: a send on its non-blocking socket does
not wait. CONTROL=1 takes no lock."""

import socket
import time
from known_case import (CONTROL, MOUNT, ONLY_STORAGE, kill, logs, perdure, python, reach, start,
                        verdict)

peer = socket.create_server(("127.0.0.1", 0))
SENDER = f"""
import fcntl, socket
lock = open("lock", "w")
if not {CONTROL}: fcntl.flock(lock, fcntl.LOCK_EX)
line = socket.create_connection({peer.getsockname()})
line.setblocking(False)
print("ready")
while True: line.send(b"x"); print("sent"); time.sleep(0.2)
"""
perdure("up", *ONLY_STORAGE)
start("sender", python(SENDER), *MOUNT, "--lock-term", 4)
reach("sender")
kill("storage-0")
time.sleep(9)
before = logs("sender").count("sent")
time.sleep(5)
sends = logs("sender").count("sent") - before
verdict(sends > 0, f"{sends} sends returned in 5 s")
