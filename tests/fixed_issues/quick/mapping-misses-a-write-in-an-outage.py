#!/usr/bin/python3
"""While a pinned server is down, the host rewrites a mapped file, and tells the mapper. Its node
cannot find the file, as on another machine, since that has been renamed. Right: the mapper does not
read the old bytes. CONTROL=1 renames nothing."""

import os
import socket
import time
from known_case import (CONTROL, FILES, MOUNT, ONLY_STORAGE, kill, need, perdure, put, python,
                        start, verdict, write)

door = socket.create_server(("127.0.0.1", 0))
MAPPER = f"""
import mmap, socket
view = mmap.mmap(os.open("matrix", os.O_RDONLY), 0, prot=mmap.PROT_READ)
peer = socket.create_connection({door.getsockname()})
while peer.recv(1): peer.send(view[:])
"""
perdure("up", *ONLY_STORAGE)
put("matrix", "old")
start("mapper", python(MAPPER), *MOUNT)
peer = door.accept()[0]
peer.send(b"?")
need(peer.recv(3) == b"old", "the mapping is not there")
kill("storage-0")
write(FILES + "/matrix", "new", "r+")
if not CONTROL:
    os.rename(FILES + "/matrix", FILES + "/moved")
peer.send(b"?")
time.sleep(5)
perdure("up")
answer = peer.recv(3)
verdict(answer != b"old", f"the mapper read {answer!r}")
