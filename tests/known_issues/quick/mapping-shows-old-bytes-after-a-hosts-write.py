#!/usr/bin/python3
"""A process has a shared mapping of a file on a pinned server. A program of the host rewrites the
file in place, syncs it, and only then tells the process so over TCP. Right: the process reads the
new bytes or gets SIGBUS, or the host's write is refused. CONTROL=1 waits five seconds before it
tells."""

import signal
import socket
import time
from known_case import (
    CONTROL,
    FILES,
    MOUNT,
    ONLY_STORAGE,
    ended,
    need,
    perdure,
    put,
    python,
    start,
    state,
    verdict,
    write,
)

JOB = """
import mmap, socket
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, mmap.MAP_SHARED, mmap.PROT_READ)
mapping[:4]
link = socket.create_connection(("127.0.0.1", 7001))
link.recv(1)
print("mapped", mapping[:4].decode())
"""
perdure("up", *ONLY_STORAGE)
door = socket.create_server(("127.0.0.1", 7001))
for name in "a", "b", "c":
    put(name, "open" * 1024)
    start(name, python(JOB, name), *MOUNT)
    link, _ = door.accept()
    try:
        write(f"{FILES}/{name}", "shut", "r+")
    except OSError as error:
        verdict(True, f"the host's write was refused: {error.strerror}")
    time.sleep(5 if CONTROL else 0)
    link.send(b"!")
    if "mapped open" in (text := ended(name)):
        verdict(
            False,
            (
                "the host wrote and synced 'shut', and then told the process, whose mapping still"
                " had 'open'"
            ),
        )
    need("mapped shut" in text or state(name).get("exit_status") == 128 + signal.SIGBUS, text)
verdict(True, "no mapping showed old bytes")
