#!/usr/bin/python3
"""A program sends to a peer that is slow to read, and ends with 0. Its machine then loses the
connection, as in a power cut. Right: the peer gets all the bytes, or the program has not ended
with 0. CONTROL=1 leaves the connection alone."""

import socket

from known_case import CONTROL, ONLY_LEDGER, attempt, perdure, python, sh, verdict

SIZE = 12000
listener = socket.socket()
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
listener.bind(("127.0.0.1", 0))
listener.listen()
port = listener.getsockname()[1]
perdure("up", *ONLY_LEDGER, "--ledger", 0)
JOB = f"import socket; socket.create_connection(('127.0.0.1', {port})).sendall(bytes({SIZE}))"
status = attempt("run", "--", *python(JOB), timeout=20).returncode
if not CONTROL:
    sh("ip", "link", "set", "lo", "down")
peer, got = listener.accept()[0], 0
peer.settimeout(10)
try:
    while data := peer.recv(SIZE):
        got += len(data)
except TimeoutError:
    pass
verdict(status != 0 or got == SIZE, f"it ended with {status}, and the peer got {got} of {SIZE} bytes")
