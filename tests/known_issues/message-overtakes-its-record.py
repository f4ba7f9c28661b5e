#!/usr/bin/python3
"""A producer appends a record to an open mounted file, and then enqueues its offset. A consumer
dequeues that and reads the record. Right: the record is there, as it would be on Linux. The storage
server stalls now and then. With CONTROL=1 the producer calls fsync before it enqueues."""
import os
import signal
import time

from case import LIBRARY, MOUNT, PYTHON, finish, parts, perdure, ready, start, verdict

HEAD = """
import os, sys, time, perdure
queue = perdure.Queue.open("queue-0", "offsets")
spool = os.open("spool", os.O_RDWR | os.O_CREAT | os.O_APPEND)
"""
PRODUCER = """
print("ready", flush=True)
for n in range(200):
    for _ in range(16): os.write(spool, b"r" * 8192)
    if sys.argv[1:]: os.fsync(spool)
    queue.enqueue(str(n << 17))
    time.sleep(0.01)
"""
CONSUMER = """
print("ready", flush=True)
short = sum(len(os.pread(spool, 1 << 17, int(queue.dequeue().body))) < 1 << 17 for _ in range(200))
print(short, "of 200 announced records were cut short")
"""

options = [*MOUNT, *LIBRARY, "--grant", "queue-0"]
perdure("up")
start("consumer", [PYTHON, "-c", HEAD + CONSUMER], *options)
ready("consumer")
syncs = ["fsync"] if os.environ.get("CONTROL") else []
server = parts()["storage-0"]["pid"]
start("producer", [PYTHON, "-c", HEAD + PRODUCER, *syncs], *options)
ready("producer")
for _ in range(40):
    os.kill(server, signal.SIGSTOP)
    time.sleep(0.1)
    os.kill(server, signal.SIGCONT)
    time.sleep(0.05)
said = finish("consumer", 30).removeprefix("ready\n")
verdict(said.startswith("0 of"), said)
