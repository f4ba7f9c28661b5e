#!/usr/bin/python3
"""11,000 requests of one token wait for a job, whose result then has 64 KiB. Both are within the
limits, and there is no fault. Another token enqueues in another queue meanwhile. Right: no request
gets 503. CONTROL=1 makes the result 100 bytes."""

import collections
import os
import resource
import selectors
import socket
import threading
import time

from gateway_case import CONTROL, Client, JOBS, WORKER, gateways, need, python, token, up, verdict

WAITS, SIZE = 11000, 100 if CONTROL else 65536
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
need(resource.getrlimit(resource.RLIMIT_NOFILE)[0] > WAITS + 2000, "too few open files are allowed")
up("--gateway", 1)
secret, bystander = token("orders", "--grant", "queue-0"), Client(
    token("other", "--grant", "queue-0")
)
need(Client(secret).post(JOBS, "plan", b"north").status == 201, "no job was taken in")
port, waiting, answers, others = (
    gateways()["gateway-0"],
    selectors.DefaultSelector(),
    collections.Counter(),
    [],
)
for _ in range(WAITS):
    connection = socket.create_connection(("127.0.0.1", port))
    connection.sendall(
        f"GET {JOBS}/plan?wait=60 HTTP/1.1\r\nAuthorization: Bearer {secret}\r\nConnection: close\r\n\r\n".encode()
    )
    waiting.register(connection, selectors.EVENT_READ, [])
time.sleep(2)
python(
    "worker",
    f"""
import perdure, random
perdure.Queue.open("queue-0", "jobs").take().ack(random.randbytes({SIZE}))
""",
    *WORKER,
)


def stand_by():
    while waiting.get_map():
        began = time.monotonic()
        others.append(
            (
                bystander.post("/v1/queues/queue-0/other/jobs", os.urandom(8).hex(), b"x").status,
                round(time.monotonic() - began, 1),
            )
        )
        time.sleep(0.1)


(thread := threading.Thread(target=stand_by, daemon=True)).start()
while waiting.get_map():
    for key, _ in waiting.select():
        key.data.append(key.fileobj.recv(1 << 20)[:12])
        if not key.data[-1]:
            answers[key.data[0][9:].decode()] += 1
            waiting.unregister(key.fileobj), key.fileobj.close()
thread.join()
slowest = max(others, key=lambda one: one[1])
verdict(
    "503" not in answers and all(code == 201 for code, _ in others),
    f"the waits got {dict(answers)}. The other token's slowest POST got {slowest[0]} after {slowest[1]} s",
)
