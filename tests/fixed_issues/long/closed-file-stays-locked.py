#!/usr/bin/python3
"""As on Linux, a flock is free once its file has been closed, or the child that held it has been
waited for. So whoever is then told to go on gets it without waiting. A job takes a flock 100 times,
closes the file, and tells a program on the pinned server's host, which tries the lock with LOCK_NB.
Right: no try fails. WAY=child runs `flock FILE true` in place of the close. WAY=stall has durable
programs on both sides, and a replicated server that stalls for a second. The control unlocks with
LOCK_UN before it closes."""

import fcntl
import os
import signal
import socket
import threading

from known_case import (
    CONTROL,
    FILES,
    MOUNT,
    ONLY_STORAGE,
    logs,
    need,
    part,
    perdure,
    python,
    start,
    verdict,
)

WAY = os.environ.get("WAY", "close")
listener = socket.create_server(("127.0.0.1", 7000))
HEAD = f"""
import fcntl, socket, subprocess
peer = socket.create_connection(("127.0.0.1", 7000)); peer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
def lock(name):
    file = open(name, "a"); fcntl.flock(file, fcntl.LOCK_EX); return file
def release(file):
    if {CONTROL}: fcntl.flock(file, fcntl.LOCK_UN)
    file.close()
"""


def job(name, source, *arguments):
    start(name, python(HEAD + source, *arguments), *MOUNT)
    return listener.accept()[0]


if WAY == "stall":
    perdure("up", "--nodes", 4, "--queue", 0, "--ledger", 0, "--replicated")
    pairs = []
    for i in range(8):
        giver = job(
            f"giver-{i}",
            "file = lock(sys.argv[1]); peer.send(b'r'); peer.recv(1); release(file); peer.send(b'y'); time.sleep(100)",
            f"lock-{i}",
        )
        need(giver.recv(1), "no lock")
        taker = job(
            f"taker-{i}",
            """
file = open(sys.argv[1]); peer.send(b'r'); peer.recv(1)
try: fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB); peer.send(b'1')
except BlockingIOError: peer.send(b'0')
time.sleep(100)""",
            f"lock-{i}",
        )
        need(taker.recv(1), "no taker")
        pairs.append((giver, taker))
    server = part("storage-0")["pid"]
    os.kill(server, signal.SIGSTOP)
    threading.Timer(1, os.kill, [server, signal.SIGCONT]).start()
    for giver, _ in pairs:
        giver.send(b"g")
    for giver, taker in pairs:
        need(giver.recv(1), "a giver has gone")
        taker.send(b"g")
    answers = [taker.recv(1) for _, taker in pairs]
    need(all(answers), "a taker has gone")
    tries, failed = len(answers), answers.count(b"0")
else:
    perdure("up", *ONLY_STORAGE)
    step = (
        'subprocess.run(["flock", "lock", "true"])'
        if WAY == "child" and not CONTROL
        else 'release(lock("lock"))'
    )
    peer, tries, failed = (
        job("job", f"for _ in range(100): {step}; peer.send(b'y'); peer.recv(1)"),
        0,
        0,
    )
    while peer.recv(1):
        tries += 1
        with open(FILES + "/lock") as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                failed += 1
        peer.send(b"g")
    need(tries == 100, f"only {tries} rounds: {logs('job')}")
verdict(
    not failed,
    f"{failed} of {tries} tries found the lock taken, after its only holder had let go and said so",
)
